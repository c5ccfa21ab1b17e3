package skycube.site.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.site.CatalogAndVoteLog;
import skycube.wire.Catalog;
import skycube.wire.FleetMessage;
import skycube.wire.Message;
import skycube.wire.Session;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/**
 * The uplink's control plane: it has the site's log store the hubs' catalog and vote on their requests. Nothing here waits
 * for the link's budget or for a chain, so a flooded site votes as promptly as an idle one.
 */
final class ControlHandler {
    private static final long REMEMBER_MILLIS = 100;
    /** Each hub sends its own news, and the other's soon after. Waiting for that saves sending it back. */
    private static final long ECHO_MILLIS = 2_000;
    /** While the log commits nothing, further requests are dropped. The hubs repeat them. */
    private static final int MAX_OPEN_VOTES = 64;

    private static final long VOTE_LIFE_MILLIS = 10_000;

    private static final class OpenVote {
        final VoteRequest request;
        final CompletableFuture<VoteReply> reply;
        final Session askedOn;
        final BiConsumer<Message, Now> replyTo;
        final long since;

        /** What the hub must have stored before it gets the reply. It is found once, when the log has voted. */
        @Nullable
        List<Catalog.Entry> owed;

        OpenVote(
                VoteRequest request,
                CompletableFuture<VoteReply> reply,
                Session askedOn,
                BiConsumer<Message, Now> replyTo,
                long since) {
            this.request = request;
            this.reply = reply;
            this.askedOn = askedOn;
            this.replyTo = replyTo;
            this.since = since;
        }

        /** See {@link Session#unconfirmedReplacementsOf}. */
        boolean awaitsHub(Catalog catalog) {
            if (owed == null) {
                boolean claimsFinals = request instanceof VoteRequest.Claim claim
                        && !claim.claims().isEmpty();
                owed = claimsFinals ? askedOn.unconfirmedReplacementsOf(catalog) : List.of();
            }
            return !owed.stream().allMatch(askedOn::peerHasStored);
        }
    }

    private final CatalogAndVoteLog log;
    private final Predicate<Catalog.Entry> mayStore;
    private final List<OpenVote> votes = new ArrayList<>();
    private Catalog lastCatalog = Catalog.EMPTY;
    private long catalogChangedAt;
    private long rememberedAt = Now.LONG_AGO;
    private List<SignedEntry> remembering = List.of();
    /** The digests of forged entries, until the log has dropped them. */
    private List<Long> forgetting = List.of();

    ControlHandler(CatalogAndVoteLog log, Predicate<Catalog.Entry> mayStore) {
        this.log = log;
        this.mayStore = mayStore;
    }

    void onRequest(VoteRequest request, Session askedOn, BiConsumer<Message, Now> replyTo, Now now) {
        if (votes.size() < MAX_OPEN_VOTES) {
            votes.add(new OpenVote(request, log.vote(request), askedOn, replyTo, now.elapsed()));
        }
    }

    void sendVotes(Now now) {
        votes.removeIf(vote -> {
            if (!vote.reply.isDone() || vote.awaitsHub(log.catalog())) {
                return now.since(vote.since) > VOTE_LIFE_MILLIS;
            }
            if (!vote.reply.isCompletedExceptionally()) {
                vote.replyTo.accept(new FleetMessage.FromVoter(vote.reply.join()), now);
            }
            return true;
        });
    }

    void onUnproved(List<Long> digests) {
        forgetting = digests;
        log.forget(digests);
    }

    /** True once, when the log has dropped the forged entries. */
    boolean takeHasForgotten(Catalog catalog) {
        boolean hasForgotten = !forgetting.isEmpty() && catalog.without(forgetting) == catalog;
        forgetting = hasForgotten ? List.of() : forgetting;
        return hasForgotten;
    }

    /** Returns whether the catalog has changed since the last call. */
    boolean shareCatalog(Catalog catalog, List<Session> sessions, Now now) {
        boolean hasChanged = catalog != lastCatalog;
        if (hasChanged) {
            lastCatalog = catalog;
            catalogChangedAt = now.elapsed();
        }
        var unstored = new ArrayList<SignedEntry>();
        for (Session session : sessions) {
            session.confirm(catalog, now);
            unstored.addAll(session.unstored());
            boolean holdsUpVote = votes.stream().anyMatch(vote -> vote.askedOn == session && vote.owed != null);
            session.offer(catalog, holdsUpVote || now.since(catalogChangedAt) >= ECHO_MILLIS, now);
        }
        remember(
                unstored.stream()
                        .filter(one -> !catalog.has(one) && mayStore.test(one.entry()))
                        .distinct()
                        .toList(),
                now);
        return hasChanged;
    }

    private void remember(List<SignedEntry> news, Now now) {
        if (!news.isEmpty() && now.since(rememberedAt) >= (news.equals(remembering) ? 10 : 1) * REMEMBER_MILLIS) {
            log.remember(news);
            remembering = news;
            rememberedAt = now.elapsed();
        }
    }
}
