# Why flooded answers were over 12 s stale

Area: floods and overload.

## The problem

With every site flooded under 400 queries, the stalest answer was always 13 to 14 s old, where the target is 12. We logged every frame, and every evaluation whose readers had an answer over 8.5 s old.
In the midst of a flood there were none. They came at three moments, and nearly all were [held for being wide](../0.1.0/long-hold.md).

**Roofline.** A refresh of 5 s, a flooded round of about a second, and one round of replies make 7 s. An answer that misses one refresh is 11 to 12 s stale.

## Causes and fixes

- **The flood's onset.** A listing stayed wide for a whole refresh while no site had anything to send. A rule shared its view, so its watched names went by tag. A site that has only just begun to withhold does not know
  many of those, and the hub spelled a hundred of them every 3 s. `SiteOrderTracker` now spells what a listing or a ranking watches. We inferred this from the log and the code, and did not measure it by itself.
- **A window's first seconds.** Answers were held until 13.4 s into the window, although narrow bounds are promised only from 15 s. A hold that must end before then is now a short one.
- **Cold nodes.** The first two rounds take 3 to 4 s each, and replies wait behind them. A hold now passes 11.5 s only if a site is silent, has just changed its chain or hub, or lacked room on its link for that window.

**What failed.** The first version had no exception for a full link. `FloodedLinksTest.aTopListOverAFloodOnThinLinksStaysNarrowThroughAHubsRestart` failed: its replies need until 12.4 s.

## Runs

Sites of 50,000 records a second on six cores, which also held the hubs and the load. An outside harness drove them. One run each, so times are rough. No answer was wrong, and no checked list was wide at p99.

| | sites | seconds; flooded | freshness p99, max | a site's CPU-s per million records | largest node |
| --- | ---: | --- | --- | ---: | ---: |
| before, with a profiler | 2 | 120; 48 | 6.4, 13.4 s | 14.0 | 2.3 GB |
| before | 4 | 130; 90 | 8.8, 13.1 s | 13.8 | 2.7 GB |
| [shared tails](../../decisions/shared-tails.md), and a limit that went by the last evaluation; with a profiler | 3 | 125; 90 | 7.8, 13.2 s | 14.8 | 2.7 GB |
| all fixes | 3 | 300; 120 | 6.5, 11.8 s | 12.2 | 3.0 GB |

With two sites, a leader killed 3 s after a flooded minute and a hub killed later, the stalest answer was 14.1 s old. The new chain began 3.3 s after the kill, its first frames took 6 s in cold code, and the flooded minute loaded last.

## CPU

The target of 10 CPU-s per million records is not met. In a flood, three sites spent 177 CPU-s in 88 s: the uplinks 36, the cubes 31, the log about 35, the compilers 23, ingest 25 and the collector 10. No single step has over 4%.

| tried, in a loop over twenty windows | ns a key, before | after | |
| --- | ---: | ---: | --- |
| `HashOrderedKeys.rowsIn` finds rows by hash first, and then compares the keys of a batch | 66 | 35 | kept |
| `KeyIndex` reads its slots ahead | 75 | 70 | not kept |

One index for all windows of a view would save about 2%, by the profile, and was not built.
