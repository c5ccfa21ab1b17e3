# A hidden site decided whether a customer's answer was exact

Area: the hub.

**Found by** `simulate --visits --seeds 9510047`. We first suspected waking, since the query was on demand. But the broken check listed one site fewer than the answer:
it was that of a [simulated customer](../../decisions/shared-queries.md) with `site <> 's1'`. The operator's answers kept every rule.

**How it showed.** The customer's answer went from exact to inexact, with the same positions of all sites that it sees. Its values stayed exact and right.

**Cause.** Such a customer's answer is exact if none of its sites has `degraded_by: sketch`. But an answer that is exact as a whole has that mark taken off all sites, since what they gave up made no difference.
So when the hidden site's percentile got bounds, the mark came back at the others. By the code, the same holds for a site that withholds only groups that HAVING keeps out, or other rows of a bundle.

| option | verdict |
| --- | --- |
| Each site's entry also keeps what it gave up, and the customer's open answer goes by that (chosen) | It depends on no other site. Nothing changes for other readers, on a disk or on a link. |
| Work out exactness for each site or region | It is what the customer's own query would show. But it needs the caps of each location in three kinds of merge, which is too much just before a release. |
| Never call such an open answer exact | It breaks `"live": "exact"`, and with an exception for plain listings it misses bundles. |
| Keep the marks in exact answers for everybody | Operators would see `exact` beside `sketch`. |

**Cost.** With a condition on `site` or `region`, an open answer is now marked inexact whenever one of the reader's sites sketches, although all its values may be exact. For a percentile that lasts until the final,
also while an exact and complete answer waits for its mark: the other hub may still lack a hidden site, and could not follow an exact one.

**Not settled.** A customer's revision lacks the hidden sites, so the check of `after` takes any answer with such a site for a later one. A hub that has missed the frames in which a visible site sent its withheld groups, at the same position,
might then give an inexact answer after an exact one. That comes from reading the code. It has not been seen, and the simulated customer does not change hubs.

**Test.** `SharedQueriesTest.aFloodAtAHiddenSiteChangesNeitherExactNorDegradedBy`, with and without outer SQL.
