/**
 * The sites' votes, which keep a final answer from differing or vanishing. A hub has the logs behind a final witnessed,
 * stores the final, has a {@link skycube.wire.vote.Quorum} of sites record its {@link skycube.wire.vote.Claims}, and only
 * then shows it. A change of the fleet is one Paxos decision, whose first phase collects those claims.
 * {@link skycube.wire.vote.Votes} has a voter's rules, and {@code control.proto} has the bytes.
 */
package skycube.wire.vote;
