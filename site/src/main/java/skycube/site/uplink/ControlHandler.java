package skycube.site.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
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

    private record OpenVote(CompletableFuture<VoteReply> reply, BiConsumer<Message, Now> replyTo, long since) {}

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

    void onRequest(VoteRequest request, BiConsumer<Message, Now> replyTo, Now now) {
        if (votes.size() < MAX_OPEN_VOTES) {
            votes.add(new OpenVote(log.vote(request), replyTo, now.elapsed()));
        }
    }

    void sendVotes(Now now) {
        votes.removeIf(vote -> {
            if (!vote.reply.isDone()) {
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
            session.offer(catalog, now.since(catalogChangedAt) >= ECHO_MILLIS, now);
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
