package skycube.wire;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import skycube.wire.vote.FinalWindowClaims;
import skycube.wire.vote.SealDigestHistory;

/** A voter's reply to the {@link VoteRequest} with the same id. */
public sealed interface VoteReply {
    long id();

    enum Verdict {
        GRANTED,
        /** The voter's catalog has another version of the fleet. The catalogs will soon be alike. */
        OTHER_VERSION,
        /** The voter has promised a ballot, and in reply to a motion a higher one. */
        FENCED
    }

    /**
     * The reply to a claim, a fence or a proposal.
     *
     * @param version that of the voter's fleet, or 0 without one
     * @param promised the highest ballot so far, if the verdict is {@link Verdict#FENCED}
     * @param accepted the proposal that the voter took last, if it is fenced or has granted a fence
     * @param claims all that the voter has recorded under any version, if it has granted a fence, or a claim that wants them
     */
    record Vote(
            long id,
            Verdict verdict,
            long version,
            Optional<FleetMotion> promised,
            Optional<FleetMotion> accepted,
            FinalWindowClaims claims)
            implements VoteReply {}

    /**
     * @param isOtherVersion whether it has recorded nothing, for the reason of {@link Verdict#OTHER_VERSION}
     * @param unmatched by site, what it holds of each log that it could not tell to be the same history. It has recorded the others.
     */
    record Witnessed(long id, boolean isOtherVersion, SortedMap<String, SealDigestHistory> unmatched)
            implements VoteReply {}

    /**
     * @param knownFrom the site no longer has the marks before this time, or never had them
     * @param found the marks at the wanted times. A time at which this history has no seal is left out.
     */
    record LogRead(long id, long knownFrom, SealDigestHistory found) implements VoteReply {}

    /** @param bookedSlices the starts of the only slices in the request's span that will ever have records */
    record Drained(long id, List<Long> bookedSlices) implements VoteReply {}

    /** @param clockMillis by the site's own clocks, once it had been told the time */
    record OwnTime(long id, long clockMillis) implements VoteReply {}
}
