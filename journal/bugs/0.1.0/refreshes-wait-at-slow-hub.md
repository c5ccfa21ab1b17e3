# A site's refreshes wait at a slow hub behind its flood's tail 

Area: floods and overload.

**How it shows.** It was [found by reading](flood-delays-refreshes.md#what-remains). With ten flooded light sites, and both hubs on the same four cores
as they, frames waited up to 9 s at a hub.

**Cause.** A hub takes a chain's frames in order. The pace that it grants for tails is fixed, and `LinkBudget` leaves the wait at the hub out of its
samples, as it must. So a site keeps as much at a slow hub as its link can have in flight, about a megabyte, and each refresh waits for all of that.

**Tried, and taken back.** Once a frame had waited over 2 s, the site left unacknowledged only what that hub had worked off in 2 s, and at least 50 kB (commit 03a2326e).
It helped. These are two flooded sites of 30,000 records a second under 400 queries, with both hubs and three busy loops on one core, one run each:

| | freshness p99, max | late answers |
| --- | ---: | ---: |
| without | 14.9, 21.6 s | 1,435 |
| with | 11.8, 15.7 s | 42 |

But the independent attempt to break it gave a lone hub syncs of 1.3 s. Each frame then waits over 2 s whatever its size, so the limit fell to 50 kB, and a listing's finals,
which had taken at most 23 s, fell ever further behind. A flood's final on crowded cores also missed its time with that version; the cause of that was not sought. Three mends were tried, one run each on crowded cores:

| | |
| --- | --- |
| allow for the least recent wait | learnt too late: finals took 49 s and more |
| and for the waits of light frames | no better, and a hub that decodes slowly was late again |
| the hub says when its syncs are slow, and then has no limit | no backlog built up, but finals took up to 44 s, and we had no test that told it from the bug |

The last is where to begin. It does nothing for a hub whose turns are long for another reason. Nor does any of this help against a flood's first frames, which leave before a wait is known.

**Test.** `BusyHubsTest`, expected to fail. Its listing now has a sum in place of a count. With the count it could never have passed: it then owed every name of the flood
within 15 s, and those take 96 s to decode.

**Since mended,** by [pages and a credit for frames](../../decisions/tail-pages.md).
