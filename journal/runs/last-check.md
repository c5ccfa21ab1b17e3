# The last independent check before 0.2.0

Area: tests and the lab.

The code had frozen, and a checker who wrote none of it ran `lab/check` and the second check, which is outside this repository.
Neither was changed, and all seeds were new. [The check before it](check-of-sorted-files-and-growth.md) has the earlier runs.

No run lost or doubled a record, or showed a false row or bound, a regress, or a final that differed or changed.

Three clusters shared eight cores. Those were 79% busy on average, and a run's four were full in 37% of the 5 s samples.
Product commits came in twice during the check, so there are three builds. Time ran out before every scenario had run.

## What is broken

- **A live listing had bounds after a new chain began (P36, P80).** In `marathon`, a poll got them 4.4 s after a leader was killed, and 2 s after the new chain had reached the hub.
  145 of 264 groups were too wide, such as 52 to 56 for a true 53. The other hub was exact 1.3 s later. A stream saw the same for 0.4 s after another site's election, which no judge counts.
  In `browsers`, one poll had bounds from all three sites just as the other hub returned. e93147c0 came afterwards, and holds a listing while a chain's first names cross.
  That hold still ends when the answer before it is 13.5 s old, and one run cannot show that 1 case in 829 is gone. So it stays a known issue.
- **A question lacked all three sites, 29 s after the last fault had ended.** In `old-disks`, a top 30 by `min(bytes)` had a `timeout` of 6 s, and its span ended 0.7 s after it was asked.
  It got no rows, and `timeout` for each site. The answer was true, and the cores were half idle. The questions before and after it covered all sites, and no node logged anything.
  The cause is not proved. Our guess is that the empty first answer had been shown, and `OpenAnswer` then served it while it held a wide one.
- **A top 100 lacked 27 rows (P79).** In `arrears`, the traffic ended 0.3 s into a window of 5 s, which so had 352 records. 146 of its 171 paths had one or two.
  Two sites went on withholding some of those until the seal, 18.5 s into the window. `unlisted` rightly said 1 to 2.
- **A wide answer was held for over 2 s (P35, P83),** by all signs. In `thresholds`, two answers of a top list by a ratio were 10.2 s old for all three sites at once, with a `refresh` of 5 s.
  That is a known issue. The cores were 75 to 88% busy.
- **Cursors into open answers ended with their hub's disk (P66),** ten times. That is a known issue too.

## Where a judge asks more than the promises do

- A "mark" below is an exact and complete answer that was not yet final. The second check never allows one, though [the promises do](../../docs/fleet.md#when-an-exact-and-complete-answer-is-not-final).
  All of its 38 came during a fault or within 3 s of its end. None was marked final wrongly.
- `partitions` had 3 marks, over 1.2 s in one window. They came 6 s after the hub's direct ways to two of the three sites were cut, on full cores. The judge of `lab/check` excuses a quorum for lost nodes, but not for cut ways.
  The promises give such a final no time limit. We did not trace the vote, and left the judge as it is.
- `write-off` wants a receipt for 3 batches at the site that was written off. They got the documented 503.

## The runs

All scenarios of `lab/check` had seed 130678, but `upgrade`, which had 130684.

| commit | scenario | result |
| --- | --- | --- |
| 7c643987 | `features`, `lulls`, `dominoes` | passed. All 14 lies planted in `features` were caught |
| 7c643987 | `arrears` | failed: 2 top lists of 28 lacked rows |
| fac5c5cf | `growth`, `rewrites`, `farewells`, `handover`, `homecoming`, `heirs`, `deluge`, `pileup`, `storm` | passed. All 4 lies planted in `growth` were caught |
| fac5c5cf | `marathon` | failed: 1 live listing of 829 had bounds |
| fac5c5cf | `thresholds` | failed: 6 late refreshes of 1,569, in two answers |
| fac5c5cf | `browsers` | failed: 3 cursors over a lost disk, and 1 live listing of 920 had bounds |
| fac5c5cf | `partitions` | failed: 3 marks |
| fac5c5cf | `flooded` | failed: 16 top lists of 126 and 1 listing of 343 had bounds that were too wide |
| fac5c5cf | `years` | failed: 2 marks, and 10 answers named a healthy site as missing |
| fac5c5cf or e93147c0 | `disks`, `amnesia`, `upgrade` | passed |
| the same | `marathon` again | failed: 1 mark, and a question in the first 15 s that lacked two sites |

The last three failures were not traced. `flooded` had passed in the check before, so it may have regressed. `blackout`, `hubs`, `leaders`, `starved`, `newcomers`, `calm` and `gaps` did not run.

| commit | second check, seed | result |
| --- | --- | --- |
| 7c643987 | `missed-change` 130679 | failed: 30 marks, 1 cursor over a lost disk |
| fac5c5cf | `hubs` 130680 | failed: 1 such cursor |
| fac5c5cf | `old-disks` 130681 | failed: 1 mark, 3 such cursors, and the question without sites |
| fac5c5cf | `power` 130682 | failed: 2 marks, 2 such cursors |
| fac5c5cf | `write-off` 130683 | failed: 5 marks, and 3 batches without a receipt |

## The list of promises

It gained fifteen rows, from the changelog and the pages on SQL, limits, Kafka, the schema, tokens, certificates and upgrades. Every test class that it or the known issues name exists.
The pages on the shipper, the command line, the fleet and the site's log were not compared again.
