package skycube.hub.catalog;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import skycube.cube.Now;
import skycube.hub.links.VoterLinks;
import skycube.wire.Fleet;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.FinalWindowClaims;

/**
 * Asks voters for claims that cover no window. A grant shows that the voter still goes by this hub's version of the fleet, and that no vote
 * on the next has begun there. The claims are numbered, and a grant also stands for all earlier ones, so one reply serves many waits.
 */
final class EmptyClaimSender {
    private static final long RESEND_MILLIS = 700;

    private record Sent(long id, long at) {}

    private final VoterLinks links;
    private final boolean wantsClaims;
    private FinalWindowClaims heard = FinalWindowClaims.NONE;

    /** These hold each voter's newest claim: the one that somebody waits for, that was sent, and that was granted. */
    private final Map<String, Long> wanted = new TreeMap<>();

    private final Map<String, Sent> sent = new HashMap<>();
    private final Map<String, Long> granted = new HashMap<>();
    private long fleetDigest;
    private long nextId;

    /** @param wantsClaims whether the voters are to say which finals have been claimed */
    EmptyClaimSender(VoterLinks links, long firstId, boolean wantsClaims) {
        this.links = links;
        this.wantsClaims = wantsClaims;
        nextId = firstId;
        links.listenToVotes(this::onVote);
    }

    void onFleet(Fleet fleet) {
        fleetDigest = fleet.digest();
    }

    /** The id of the first claim that is sent from now on. */
    long nextId() {
        return nextId;
    }

    /** Whether the voter has granted that claim or a later one. If not, the next {@link #send} asks for it. */
    boolean isGranted(String voter, long id) {
        boolean isGranted = granted.getOrDefault(voter, 0L) >= id;
        if (!isGranted) {
            wanted.merge(voter, id, Math::max);
        }
        return isGranted;
    }

    /** All claims of finals that the grants have listed. */
    FinalWindowClaims heard() {
        return heard;
    }

    void send(Now now) {
        if (wanted.isEmpty()) {
            return;
        }
        var claim = new VoteRequest.Claim(nextId++, fleetDigest, FinalWindowClaims.NONE, wantsClaims);
        wanted.forEach((voter, id) -> {
            if (!(sent.get(voter) instanceof Sent last) || last.id < id || now.since(last.at) >= RESEND_MILLIS) {
                sent.put(voter, new Sent(claim.id(), now.elapsed()));
                links.send(voter, claim, now);
            }
        });
        wanted.clear();
    }

    private void onVote(String voter, VoteReply.Vote vote) {
        if (vote.verdict() == VoteReply.Verdict.GRANTED
                && sent.get(voter) instanceof Sent last
                && vote.id() <= last.id) {
            granted.merge(voter, vote.id(), Math::max);
            heard = vote.claims().isEmpty() ? heard : heard.with(vote.claims());
        }
    }
}
