# An independent check of parked windows

Area: tests and the lab.

A model that had not read the code tested parking from the documents, on real processes: three sites of three nodes and
two hubs, on four cores of a busy machine. It found no wrong answer, loss, regress or skipped final. It found one bug
in alerts, which parking does not cause.

## What was checked

An outside script sent about 100 records a second, and kept every receipt, reply and stream event. Its 14 queries had
slides of 5 or 10 s: listings, top lists, percentiles, sliding windows, outer SQL, a threshold and a rule. Four were
not read until the end. The record was held against these promises:

- Rows and bounds agree with the receipts up to each site's `through`. An absent site is in `missing`.
- No answer regresses: between reads, across restarts, in a stream, or with `after` at the other hub.
- A cursor continues its revision 20 s later. `answers.NAME` has every window.
- A stream begins with every waiting window, and skips no final when it resumes with `Last-Event-ID`.
- An alert keeps firing while its site is away, and resolves after the return.
- After the return, every window becomes final, and is equal at both hubs.

No metric counts parked windows, so heap histograms showed them. With 336 windows waiting, a hub had 102 pending
answers on its heap, while the other hub, on release 0.3.0, had 372. With 8,362 waiting, a hub had 228.

## Runs

Each ran once, and all but the last before the commit "Know absent sites by their standings when windows are shelved".

| while windows waited | result |
| --- | --- |
| Sites left in turn; a hub was killed, one emptied, a leader killed; queries were deleted and added | Held. One report was the script's error: it demanded `missing` of a reply that came after the site's return. It now goes by the time of the reply |
| A lease stayed silent past `producer_wait`, under late records and a hub's restart | Held |
| Two new queries with 4,400 earlier windows each; both hubs restarted | Held; all final 89 s after the return. While they were backfilled, nine checks found a reachable site in `missing`, and a new stream still lacked 325 old windows after 50 s |
| An upgrade from 0.3.0, then one hub rolled back | Held |
| The hubs were apart, and the site returned to one of them | Held |
| Both hubs were killed; the site returned for 4 s; a hub came back on an old disk | Held |
| A silent lease, an absent site, an emptied hub, then a write-off | Percentile windows before the write-off's time stayed open, and some after it were 410. The manual says so, and the code without parking does the same |
| A short rotation with a hub's restart | The answers held. A page flapped, as described below |

An outside checker of histories also ran three scenarios. It did not know that up to three sites must all record a final
while the other hub is unheard, so a copy was given that rule. With it, `outage` (seed 7301) and `expiry` (7303) pass.
`write-off` (7302) fails on three late marks and one cursor lost with a disk; without parking it fails the same two
checks. It also got 410 in 85 reads after a hub was emptied and a site written off. That fits the manual's case of a
final that may be lost, but the control drew other faults and does not confirm it.

Not tried: floods, more than three sites, retirement and accepted losses.

## Open: a restarted hub repeats a page that the other hub has ended

An alert fires for a site, which is then cut off, and its errors stop. One hub restarts. Just as it is healthy, a
second site is cut off, and 3 s later the first returns. The other hub ends the page. About 7 s later the restarted
hub sends it as firing, and 2 or 3 s after that as ended. This happened in one of two runs with parking, and in the one
run without. In the two runs that watched it, the restarted hub kept the alert firing some 10 s longer than the other. It has no test yet.

## Changed tests

These were read against their earlier versions, and are as strict. `WindowFailureTest` names a class by a string, and
still fails if its fault is not injected. `SiteQuotaTest` calls what `applyLosses` calls. `EvaluatorTest` and
`LargeFinalBuilderTest` keep their assertions. `HubWorkTest` only loses two marks of known bugs.
