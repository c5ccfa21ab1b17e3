package skycube.hub.links;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.Now;
import skycube.wire.FleetMessage;
import skycube.wire.PeerMessage;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/** Carries requests to the sites as voters, through the other hub if need be, and collects their replies. */
public final class VoterLinks {
    /** @param site comes from the sender's certificate, at this hub or at the one that relayed the reply */
    public record Received<R extends VoteReply>(String site, R reply) {}

    private final Connections connections;
    private final SiteReceiverRegistry sites;
    private final List<Received<VoteReply.Vote>> votes = new ArrayList<>();
    private final List<Received<VoteReply>> aboutLogs = new ArrayList<>();

    VoterLinks(Connections connections, SiteReceiverRegistry sites) {
        this.sites = sites;
        this.connections = connections;
    }

    /** The request or its reply may be lost, so the caller repeats it. */
    public void send(String site, VoteRequest request, Now now) {
        var message = new FleetMessage.ToVoter(request);
        if (isInDirectReach(site, now)) {
            connections.sendTo(site, message, now);
        } else {
            connections.peer().send(new PeerMessage.Relayed(site, message), now);
        }
    }

    /** Whether the site is heard, directly or through the other hub. */
    public boolean isInReach(String site, Now now) {
        return isInDirectReach(site, now)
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

    public List<String> outOfReach(List<String> names, Now now) {
        return names.stream().filter(site -> !isInReach(site, now)).toList();
    }

    /** The replies to claims and motions since the last call. */
    public List<Received<VoteReply.Vote>> takeVotes() {
        return drain(votes);
    }

    /** The other replies since the last call. */
    List<Received<VoteReply>> takeRepliesAboutLogs() {
        return drain(aboutLogs);
    }

    void onReply(String site, VoteReply reply) {
        if (reply instanceof VoteReply.Vote vote) {
            votes.add(new Received<>(site, vote));
        } else {
            aboutLogs.add(new Received<>(site, reply));
        }
    }

    private boolean isInDirectReach(String site, Now now) {
        return connections.sessionsOf(site).stream().anyMatch(session -> session.isInReach(now));
    }

    private static <T> List<T> drain(List<T> queue) {
        List<T> taken = List.copyOf(queue);
        queue.clear();
        return taken;
    }
}
