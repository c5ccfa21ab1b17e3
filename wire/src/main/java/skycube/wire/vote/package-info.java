/**
 * The values that the sites vote on, which keep a final answer from differing or vanishing. A hub has the logs behind a
 * final witnessed, and a {@link skycube.wire.vote.Quorum} of sites record its {@link skycube.wire.vote.FinalWindowClaims}, before it
 * shows that final. A change of the fleet is one Paxos decision, whose first phase collects those claims. The parent
 * package has the messages and a voter's rules, and this one depends on none of them.
 */
package skycube.wire.vote;
