package skycube.hub.links;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import skycube.cube.Now;
import skycube.wire.Catalog;
import skycube.wire.FleetMessage;
import skycube.wire.PeerMessage;
import skycube.wire.Session;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/**
 * Carries requests to the sites as voters, through the other hub if need be, and collects their replies.
 *
 * <p>A site's grant in a ballot is held back until this hub and that site have each stored what the other had when it came. So whoever
 * changes the fleet has every acknowledged entry of the catalog, and leaves it with a quorum.
 */
public final class VoterLinks {
    /** @param site comes from the sender's certificate, at this hub or at the one that relayed the reply */
    public record Received<R extends VoteReply>(String site, R reply) {}

    /** A ballot that still needs the vote asks for it again. */
    private static final long HOLD_MILLIS = 30_000;

    /** After this long, a request that has no reply is left to its caller's own repeat. */
    private static final long UNDER_WAY_MILLIS = 1_000;

    private record UnderWay(VoteRequest request, Session session, long sentAt) {}

    private record HeldVote(VoteReply.Vote vote, CatalogSync exchange, long cameAt) {}

    private final VoterReplyTimes replyTimes = new VoterReplyTimes();
    private final Connections connections;
    private final CatalogSyncs syncs;
    private final SiteReceiverRegistry sites;
    private final List<Received<VoteReply.Vote>> votes = new ArrayList<>();
    private final List<Received<VoteReply>> aboutLogs = new ArrayList<>();
    private final List<Received<VoteReply.Drained>> aboutDrains = new ArrayList<>();
    private final List<Received<VoteReply.OwnTime>> aboutClocks = new ArrayList<>();
    private final List<BiConsumer<String, VoteReply.Vote>> listeners = new ArrayList<>();

    /** By site, the id of the last fence or proposal that was sent to it. */
    private final Map<String, Long> motions = new HashMap<>();

    private final Map<String, HeldVote> held = new TreeMap<>();

    /** By site, the requests that finals wait for, which were sent lately and have no reply. */
    private final Map<String, List<UnderWay>> underWay = new TreeMap<>();

    VoterLinks(Connections connections, SiteReceiverRegistry sites, CatalogSyncs syncs) {
        this.syncs = syncs;
        this.sites = sites;
        this.connections = connections;
    }

    /** The request or its reply may be lost, so the caller repeats it. */
    public void send(String site, VoteRequest request, Now now) {
        if (request instanceof VoteRequest.Fence || request instanceof VoteRequest.Accept) {
            motions.put(site, request.id());
        }
        replyTimes.onSent(site, request, now);
        var message = new FleetMessage.ToVoter(request);
        if (connections.isInReach(site, now)) {
            Session session = connections.sessionOf(site).orElseThrow();
            session.send(message, now);
            if (holdsUpFinals(request)) {
                underWay.computeIfAbsent(site, _ -> new ArrayList<>())
                        .add(new UnderWay(request, session, now.elapsed()));
            }
        } else {
            connections.peer().send(new PeerMessage.Relayed(site, message), now);
        }
    }

    /**
     * Sends again what was under way on a session that its site has left. A site that returns often begins in a tunnel and moves to its
     * direct route a moment later, just when the finals of its whole absence wait for it.
     */
    void repeatOnNewSessions(Now now) {
        underWay.forEach((site, requests) -> {
            requests.removeIf(one -> now.since(one.sentAt) > UNDER_WAY_MILLIS);
            connections
                    .sessionOf(site)
                    .ifPresent(present -> requests.removeIf(one -> {
                        if (one.session != present) {
                            present.send(new FleetMessage.ToVoter(one.request), now);
                        }
                        return one.session != present;
                    }));
        });
        underWay.values().removeIf(List::isEmpty);
    }

    private static boolean holdsUpFinals(VoteRequest request) {
        return request instanceof VoteRequest.Claim
                || request instanceof VoteRequest.Witness
                || request instanceof VoteRequest.ReadLog;
    }

    /** Whether the site is heard, directly or through the other hub. */
    public boolean isInReach(String site, Now now) {
        return connections.isInReach(site, now)
                || (connections.peer().isUp()
                        && sites.find(site)
                                .filter(receiver -> receiver.isRelayed() && receiver.isSpeaking(now))
                                .isPresent());
    }

    /** The time before which the site is known to have sealed everything. */
    public long sealedBefore(String site) {
        return sites.find(site)
                .map(receiver -> receiver.progress().sealedBefore())
                .orElse(Long.MIN_VALUE);
    }

    /** How much longer than usual the site's last timed reply took. Each phase of a ballot takes two replies. */
    public long delayMillis(String site) {
        return replyTimes.delayMillis(site);
    }

    public List<String> outOfReach(List<String> names, Now now) {
        return names.stream().filter(site -> !isInReach(site, now)).toList();
    }

    /** The replies to claims and motions since the last call. */
    public List<Received<VoteReply.Vote>> takeVotes() {
        return drain(votes);
    }

    /** The replies to drains since the last call. */
    public List<Received<VoteReply.Drained>> takeRepliesAboutDrains() {
        return drain(aboutDrains);
    }

    List<Received<VoteReply.OwnTime>> takeRepliesAboutClocks() {
        return drain(aboutClocks);
    }

    /** The other replies since the last call. */
    List<Received<VoteReply>> takeRepliesAboutLogs() {
        return drain(aboutLogs);
    }

    /** The listener gets each vote that {@link #takeVotes} will return. */
    public void listenToVotes(BiConsumer<String, VoteReply.Vote> listener) {
        listeners.add(listener);
    }

    /** @param catalog this hub's, as it is on disk */
    void onReply(String site, VoteReply reply, Catalog catalog, Now now) {
        replyTimes.onReply(site, reply.id(), now);
        if (underWay.get(site) instanceof List<UnderWay> requests) {
            requests.removeIf(one -> one.request.id() == reply.id());
        }
        if (reply instanceof VoteReply.Drained drained) {
            aboutDrains.add(new Received<>(site, drained));
        } else if (reply instanceof VoteReply.OwnTime own) {
            aboutClocks.add(new Received<>(site, own));
        } else if (!(reply instanceof VoteReply.Vote vote)) {
            aboutLogs.add(new Received<>(site, reply));
        } else if (vote.verdict() != VoteReply.Verdict.GRANTED || !Objects.equals(motions.get(site), vote.id())) {
            passOn(site, vote);
        } else if (!(held.get(site) instanceof HeldVote earlier && earlier.vote.id() == vote.id())) {
            held.put(site, new HeldVote(vote, syncs.exchange(site, catalog), now.elapsed()));
        }
    }

    /** Call it when the entries that have arrived are stored. */
    public void releaseHeldVotes(Now now) {
        held.entrySet().removeIf(site -> {
            HeldVote one = site.getValue();
            boolean isReleased = one.exchange.isDone(now);
            if (isReleased) {
                passOn(site.getKey(), one.vote);
            }
            return isReleased || now.since(one.cameAt) > HOLD_MILLIS;
        });
    }

    private void passOn(String site, VoteReply.Vote vote) {
        votes.add(new Received<>(site, vote));
        listeners.forEach(listener -> listener.accept(site, vote));
    }

    private static <T> List<T> drain(List<T> queue) {
        List<T> taken = List.copyOf(queue);
        queue.clear();
        return taken;
    }
}
