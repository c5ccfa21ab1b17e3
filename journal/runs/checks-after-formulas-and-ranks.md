# Checks after formulas, rank searches, edits and boards

Area: tests and the lab.

## The outside referee, beside 0.3.0

Release 0.3.0 (beba6a27) and 84831c93 ran in turn, three times each, on a quiet machine of 32 cores, with seed 464176933. Three workloads ran side by side on 10, 10 and 12 cores, each for at most 285 s.
**The stock workloads were shortened:** `steady` to 120 s of 240, so its figures include the warm-up, and `crashes` to 150 s and 8 of its 17 faults. The third is a p95 by domain at two sites of 200,000 records a second, with round trips of 300 and 150 ms.

| workload | version | violations | kB a site-minute | stalest, s | final at p99, s | site CPU, s a million | hub cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0.3.0 | 0, 0, 0 | 374, 374, 375 | 6.6, 6.5, 6.4 | 21.5, 21.5, 21.6 | 3.51, 3.22, 3.22 | 0.116, 0.110, 0.112 |
| | new | 0, 0, 0 | 385, 384, 385 | 7.0, 7.2, 7.0 | 21.4, 21.5, 21.6 | 3.33, 3.26, 3.26 | 0.154, 0.155, 0.151 |
| `crashes` | 0.3.0 | 0, 0, 0 | 316, 315, 323 | 8.9, 6.8, 8.3 | | 15.3, 14.1, 13.8 | 0.117, 0.115, 0.105 |
| | new | aborted, 0, aborted | 344, 323, 324 | 8.6, 6.8, 6.8 | | 14.9, 14.6, 14.8 | 0.160, 0.159, 0.150 |
| p95 | 0.3.0 | 6, 6, 6 | 1,609, 1,469, 1,578 | 7.4, 7.1, 7.2 | 84.9, 95.5, 86.7 | 5.75, 5.34, 5.29 | 0.251, 0.220, 0.227 |
| | new | 0, 0, 0 | 320, 318, 313 | 6.3, 6.4, 7.0 | 28.3, 28.9, 28.8 | 4.51, 4.42, 4.60 | 0.160, 0.157, 0.159 |

- The p95 now keeps the 30 s, by under 2 s.
- **A small fleet's hub takes 37% more CPU than in 0.3.0,** and `steady` 2.7% more bytes. The cause was not looked for. Both versions miss that workload's expected bytes and CPU in so short a run.
- Two runs of `crashes` met the time limit while their answers were being checked, so they show nothing about correctness. Their traffic had begun a minute later than the others'.

## Seeds and the whole suite

300 seeds of `simulate --operators` from 9300001 had no violation. They ran before the last fixes.

The first run of the suite shared the machine, at a load of 140, and six tests failed:

| test | cause |
| --- | --- |
| `MutatedInputTest` | [a real bug](../bugs/0.3.0/malformed-archive-stops-hub.md) |
| `QueryWatchTest` | its stand-in for a hub lacked members that a real one always sends |
| `OuterSqlTest` | it expected `keep` in hours |
| `FleetVotesTest`, `RestoredHubsTest` | one more task in a hub's turn moved the simulator's random draws, and their set-up had depended on those. A wait of 2 s and three other set-ups were wrong guesses |
| `ClusterTest` | two restarts took longer than its hand-over allows. It is unchanged, and passed on the idle machine |

The second run, of 472c352a, passed 5,756 tests and failed only `OuterSqlTest`, whose first mend had changed nothing. That test passed by itself after the second.
**The run took 22 minutes 42 s, where the limit is 20.** Its last five minutes were two groups of classes. Probably they hold the new classes, which have no recorded times; `bin/test --record` would spread them.

## Outside scripts

On fdf847d8, one run each: the data of beba6a27 opens whole, five of the six scripts on bytes and history pass, and 250 seeds of `simulate --operators` from 9400001 have no violation.
**`unread-queries-are-cheap` fails:** unread queries took 57% of the bytes of read ones, where half is allowed. It was not run on an earlier commit for comparison. The three beats of unwatched views are a suspect.
