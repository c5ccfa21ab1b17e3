/**
 * The values that the sites vote on, which keep a final answer from differing or vanishing. A hub has the logs behind a
 * final witnessed, and a {@link skycube.wire.vote.Quorum} of sites record its {@link skycube.wire.vote.FinalWindowClaims}, before it
 * shows that final. A change of the fleet is one Paxos decision, whose first phase collects those claims. The parent
 * package has the messages and a voter's rules, and this one depends on none of them.
 *
 * <h2>How a final is made</h2>
 *
 * <p>A hub that has an exact and complete answer first sends the sites a <i>claim</i>: "my finals reach up to this
 * time, with these sites". Once a quorum has recorded it, the hub stores the final and shows it. One claim serves all
 * queries, so its cost (journal/decisions/claims.md) grows with neither queries nor sites. Votes pass through the
 * other hub if need be.
 *
 * <p>Readers keep the revision before the final meanwhile, for 2 s at most. After that they get the exact answer with
 * {@code final} false.
 *
 * <h2>How a change is decided</h2>
 *
 * <ol>
 *   <li>The hub that was asked has the other agree. From then on neither claims anything.
 *   <li>It <i>fences</i> the present version at a quorum. Those sites grant no more claims under it, and hand over the
 *       claims that they have.
 *   <li>A quorum accepts the next version, which carries those claims. The hubs go by it, and claim again.
 * </ol>
 *
 * <p>That takes five round trips, since an exchange of catalogs follows each vote. If the hub dies in between, the
 * other ends the vote after 4 s. A hub that was left out, as a removed one is, gets no claim granted under the old
 * version.
 *
 * <p><b>A claimed window keeps its version.</b> A write-off or an accepted loss reaches into the past, so a hub first
 * asks the other whether it has a final of such a window, and copies it if so. Until it knows, it counts nothing of a
 * site's new log there. It makes the window anew only if every hub that claimed it has no final of it.
 */
package skycube.wire.vote;
