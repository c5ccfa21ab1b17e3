# The last check of 0.4's promises

Area: tests and the lab.

A model that had written none of the product listed the promises from the brief, the contract and the manual. It recorded what clients sent and got while real processes failed, and held
that record against a recomputation from the sent records and their receipts. The recorder is the outside one of [an earlier check](histories-of-rank-searches-on-full-cores.md), with
[these additions](last-check-of-0.4-promises.diff).

Each run had three sites of three nodes and two hubs, about 1,500 records a second, and some 45 queries: 14 that differ in a constant, with one added and one deleted every 25 s; eight unread ones, of up to 27,000 rows;
three that were replaced about every 50 s; five over answers; and eight rules, with and without tolerances. All of it shared six cores with other work, at a load average of 60 to 260 on 32 cores. Run 1 had one more sliding percentile.

## The runs

Every run failed some check. Runs 1 and 2 were before the fix below.

| run | commit | faults | records | answers | wrong | what else failed |
| --- | --- | --- | ---: | ---: | ---: | --- |
| 1. `edits`, seed 1 | cb2249bb | a hub cut off and emptied during replacements; a damaged and an empty site disk | 622,865 | 14,316 | **6** | Hubs stood still for up to 11 s at a time. The emptied hub copied finals for seven minutes, and 1,635 of 4,135 windows were not read as final in the last 150 s |
| 2. `absent`, seed 2 | c1bca585 | a site away for 170 s and back on 2 Mbit/s; two hub restarts, and an old hub disk | 1,026,136 | 15,070 | **16** | Hubs stood still for up to 17 s, and four waits for their health ran out. 2,575 of 5,513 windows were not read as final, and ten queries were not read at the end. 15 pages had not come when the recorder of pages stopped, which was too early |
| 3. `mixed`, seed 3 | 2e50876c | four replacements with a hub cut off, apart, emptied or rolled back; a drained site switched off; a site node cut off | 510,083 | 10,000 | 0 | 91 of 22,937 reads were up to 21 s stale. 7 of 11 first readers waited over 2.5 s, at most 5.5 s. 30 reads with `after` were 503 too long, 25 answers too wide, and 289 exact and complete ones lacked their mark. A rolled-back hub repeated 9 pages |
| 4. `single`, seed 4 | 2e50876c | one at a time: a leader emptied, a site away for 65 s, a hub emptied, a drained site switched off, a hub paused | 621,536 | 12,555 | 0 | Three times, a replaced query named healthy sites as missing as its new definition began. See below |

## What was found

- **A wrong upper bound** in an open answer over answers, in runs 1 and 2. It also showed as 29 regressions in run 2. [It is mended](../bugs/0.4.0/merged-rows-hide-unlisted.md).
- **404 for a window that exists,** when a replacement took it during the read of `answers.NAME`: once in run 1, and three times in run 2. It is now 503.
- **A new definition can begin with healthy sites in `missing`,** until they have reported its first window. In run 4 that was seen at 3 of 22 replacements, each time in that window's first two seconds.
  Three of those reads lacked records that had been dated ahead, with receipts 25 s old. The answers were true, and a new query may do the same for 15 s. It is not mended, and has no test.
- While a replacement is unconfirmed, an open window can be answered by the old definition and later by the new, also under `after`. Each such answer was true of the definition that its columns named.

## The promises

| promise | verdict |
| --- | --- |
| A saved record is never lost, and is counted once. Retries get the same receipt, and punctual records are not late | Held, in receipts and in exports from every node |
| An exact answer is the truth of its `through`, and bounds always hold | Broken over answers, and mended. Otherwise held |
| Each site is covered, missing or drained | Held |
| A final equals the recomputation, never changes, and is the same at both hubs | Held, also over answers and for percentile listings |
| No regress, also with `after`; streams skip no final; cursors keep their revision | Held, but for the wrong bound |
| A hub on a bad disk catches up before it answers | Held while the other hub ran. In run 2 that one was killed first, and the hub then showed open answers for its former finals, as the manual allows |
| Waiting windows can be read, and become final at the site's return | Held in run 4. In run 2 they were true, but the starved hubs did not finish them all |
| A drained site gives no receipt, and is left out only where it has no records | Held |
| A page is true, silence ends none, and a tolerance goes by the share | Held. A site with a fifth of the records was tolerated at 0.3, and not at 0.05 |
| A page comes once | Held in run 4. Pages were repeated in runs 1 to 3: by a hub on an old disk, and by one that lagged the other. The manual allows both, but not each of the 121 was traced |
| Like queries keep every promise while members come and go | Held. The hubs counted about 20 views for 45 queries |
| Unread queries: true bounds, the same finals | Held |
| A replacement leaves no gap, keeps `id` and `from`, and is never lost once acknowledged; each window's final is of one definition | Held |
| `answers.NAME` has the finals that were seen, and no others | Held |
| 15 s to an answer or a page, 30 s to a final, 2 s for a first reader, narrow bounds | Held in run 4, but for the replacements above: pages within 5.9 s, finals within 21 s, first readers within 1.8 s. Missed in runs 1 to 3, on starved cores |

## The checker

Sixteen lies were planted, one at a time, and the right check objected to each: in records, finals, bounds, coverage, history, replacements, drains and pages. One, a stale first read, was missed in run 2,
where it fell into a hub's restart and was excused. It was caught in run 4.

Two of its own rules were wrong after run 1, and were changed without a second reader. It had objected to `missing_sites` on any page of a rule without a tolerance, though such a row is true of the covered sites alone.
It had also held an open answer over a replaced query to the definition that won the window later. It now accepts any definition that was in doubt at the time, and finals stay strict.

## What the record did not cover

- More than three sites, floods, wrong clocks, lost unsynced writes, leases, lookups, tokens and PostgreSQL's protocol.
- An outage of 30 minutes, and the rates of the brief.
- Nothing that a client sees says that a window was parked, or read from an archive. The absences were long enough for the first. Three runs crossed a full hour for the second.
- Queries over answers other than sums of a tumbling listing, and the values of history's open rows.
- The receiver of pages was a stand-in for Alertmanager, and no rule had a `for`.
