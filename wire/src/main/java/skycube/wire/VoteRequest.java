package skycube.wire;

import java.util.List;
import java.util.SortedMap;
import skycube.cube.Span;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.SealDigestHistory;

/** What a hub asks of a voter. A request may be lost or repeated. The reply leaves only once the site's log has it. */
public sealed interface VoteRequest {
    /** The hub chooses it, and the reply repeats it. */
    long id();

    /**
     * Asks the voter to record that those windows may be final under that version of the fleet.
     *
     * @param wantsClaims whether a grant is to list all claims that the voter has. It needs {@link Feature#QUERY_OPTIONS}
     */
    record Claim(long id, long fleetDigest, FinalWindowClaims claims, boolean wantsClaims) implements VoteRequest {
        public Claim(long id, long fleetDigest, FinalWindowClaims claims) {
            this(id, fleetDigest, claims, false);
        }
    }

    /**
     * The first phase of Paxos. A voter that grants it takes no more claims under that version, and hands over all it has. A site that
     * is to retire gets it a second time, with the next version, which it notes but does not yet accept.
     */
    record Fence(long id, FleetMotion motion) implements VoteRequest {}

    /** The second phase of Paxos. Its motion has the next version. */
    record Accept(long id, FleetMotion motion) implements VoteRequest {}

    /**
     * Asks the voter to record how far some sites' logs have come, unless it has seen another history of one.
     *
     * @param logs by site. For an empty trail, the voter only says what it holds.
     * @param starts for some of those logs, when it last started on disks that may be old. The voter then records no more of a history
     *     that lacks that start, so no further final can rest on what the start has lost.
     */
    record Witness(long id, long fleetDigest, SortedMap<String, SealDigestHistory> logs, SortedMap<String, Long> starts)
            implements VoteRequest {}

    /**
     * Asks a site for the marks of its own log.
     *
     * @param times ascending, and at most {@link SealDigestHistory#MAX_MARKS}
     */
    record ReadLog(long id, List<Long> times) implements VoteRequest {}

    /** Asks a site to save no more batches until it has sealed that span, and to say where in it records are booked already. */
    record Drain(long id, Span span) implements VoteRequest {}

    /**
     * Tells a site the fleet's time, and asks for its own. It goes through the log so that all three nodes hear it, but changes nothing there.
     *
     * @param id the time, which has surely come when a node hears it
     */
    record TellTime(long id) implements VoteRequest {}
}
