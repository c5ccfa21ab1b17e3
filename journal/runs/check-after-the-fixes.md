# The checks after the fixes for 0.3.0

Area: tests and the lab.

All ran on one crowded machine of 32 cores, beside other tests.

| check | commit | result |
| --- | --- | --- |
| The outside scripts of the bugs known at ace37b75, the one on alerts, and the opening of that release's data | 069e9317 | 85 of 85 pass |
| The same scripts, earlier | 9b58b6e7 | `stream-skips-final-after-flood` failed by a regression, since mended. `slow-queries-hold-up-pages` failed on starved cores. `low-traffic-rule-pages-falsely` met [its own race](pages-of-each-rule.md#a-race-in-a-script) |
| The outside scripts of bugs mended before | 9b58b6e7 | 133 of 141 pass. Five lacked a program, and pass with it at e2126d8a. `APART=1 put-after-delete` and `pane-of-lost-fork` expect success where [a deletion](../bugs/0.1.0/deleted-query-returns.md) and [an old record](../decisions/starts-on-old-disks.md) now wait. The flood on disks of 160 MB [fails now and then](../bugs/0.1.0/small-disk-never-final.md), as at ace37b75 |
| The test of [a power cut amid sorting](../bugs/0.3.0/folder-walk-meets-draft.md) | 22b48d10 or just after | 30 of 30 in a row |
| The lab's tests | bd64c347 | `ForgedFleetTest`, `RestoredSiteTest` and `SnapshotOrPowerCutTest` failed, each by one of the fixes |
| The whole suite | 74b1e604 | passed |
| The whole suite | 069e9317 | [a JVM crashed](../bugs/0.3.0/compiler-crash.md) |
| The whole suite, in fresh clones | 15ffa7cf | passed twice, and once more in CI |
| The outside scripts of bugs mended before | 15ffa7cf | 139 of 141 pass: all but the two that expect no wait |
| The referee, beside the suite | 15ffa7cf | `steady` (seed 431672567) and `crashes` (1061397006) have no violation. `steady` missed its CPU target, with 3.08 for 2.2 |
| `lab/check/run thresholds` | before 24c14e72 | Seed 70312 passed. 70311 lacked `final` four times, twice as a hub restarted. 70313 missed a refresh. Neither is traced |
| Twelve recorded histories, with [a checker that was not approved](../decisions/history-checks.md) | 6e0c1f25 | No lost record and no wrong value. `power` 7703, `clocks` 7708 and `crowd` 7711 passed. `calm` 7707 and `old-disks` 7704 had [questions that lacked every site](../bugs/0.3.0/question-lacks-every-site.md). `storm` 9102 and 7701, `write-off` 7702, `regions` 7705, `missed-change` 7706, `hubs` 7709 and `links` 7710 failed on cursors over lost disks, late marks, slow replies or [open leads](../open-leads.md) |
| The simulator | | [4 of 3,219 new seeds fail](causes-of-failing-seeds.md), none with a wrong answer |
| The whole suite, at a load of 100 to 270 | 3513fab6 | `LongRunTest` found a second copy of the deleted names. `RestoredSiteTest` expected a message's earlier words |
| The same | 851dd826 | `RestoredSiteTest` again, `LayeringTest` after a class had moved, and [a race in `RealSourcesTest`](../bugs/0.3.0/nginx-logs-after-closing.md). All are mended |
| The outside scripts of losses, wrong answers, crashes and waits, and 16 on expiry and restores | 851dd826 | 88 of 88 pass |
| Those of alerts, and of bugs mended before | ee4f8be5 | Only the two that expect no wait fail |
| The opening of ace37b75's data | c7e1760a | passes |
| Recorded histories, with [the approved checker](../decisions/history-checks.md) | 3513fab6 | No lost record and no wrong value. `write-off` 7702 failed only on slow replies. So did `storm` 9102 and `calm` 8101, which also had marks about 3 s late. That `calm` had a wide top list and a missing site too. The load was far above the cores |
| `calm` 8102, on two cores of its own | 81d1fbaf | passes |
| `lab/check/run thresholds`, on four cores | f172e8bb, 81d1fbaf | Seed 81411 passed, at a load of 39. At loads of 79 to 123, 81412 lacked `final` four times as a hub was killed, 82423 missed refreshes, and 81413, 82421 and 82422 named a healthy site as missing. A node then took up to 30 s to restart. It has yet to run on an idle machine |
| The whole suite, in CI, on a machine that took 44 minutes | 825642db | [a test in a browser never got its click through](../bugs/0.3.0/click-meets-replaced-heading.md) |
| Fourteen recorded histories on new seeds, shortened, and five scenarios of the tester's own | 825642db | No lost record and no wrong value. `hubs`, `regions` and `links` passed. The others failed on time limits, wide bounds, late marks or availability, as did `calm`: the cores were saturated, and the host took a fifth to a third of their time. `outage`, `flood` and the three of clocks did not run |
| Six scenarios of `lab/check`, seed 94001, at loads of over 100 | 825642db | `arrears`, `flooded`, `marathon`, `partitions` and `thresholds` failed on time limits, wide bounds, late marks or replies that did not come. `years` also failed because the check took the records that a retiring site rejects for saved. It now expects that |
| `lab/check/run features`, likewise | f1689d91 | 6 of 26,404 answers lacked `final` |
| An upgrade from ace37b75 amid a flood and a link of 9 kB/s, sites first | 825642db | All 5,016 answers that were checked agree with DuckDB. With the hubs first, no answer fell and no finals differed, but the tester's own log lacked a batch, so the comparison failed |
| The whole suite, at a load of about 100 | b9e549fd | `RealSourcesTest` expected a reason without the quotes that a fix had added |
| The outside scripts of the bugs known at ace37b75 | f1689d91 | 80 of 83 pass. `lookup-cleared-under-query` and `write-off-mixes-reads` failed in their set-up on saturated cores, and pass at 1df578b9. `low-traffic-rule-pages-falsely` ended as in its own race |
| The outside scripts of bugs mended before, with the opening of ace37b75's data | 1df578b9 | 139 of 141 pass: all but the two that expect no wait |
| The whole suite, in a fresh clone, beside the runs below | 4d39355c | passed, in 30 minutes |
| The outside scripts of crashes and of alerts | 4d39355c | 30 of 30 pass |
| The referee | 4d39355c | `crashes` (seed 547715838) passes. `steady` (889592182) has no violation, but missed its targets for CPU and for receipts, with a p99 of 345 ms for 250. [On an idle machine](cost-of-the-fixes.md) the receipts met theirs |
| The connectors under the units' heaps | 4d39355c | 800 archives with each of gzip, zstd, xz and bzip2, and 1,500 plain logs, are saved once. So are 1.5 million records in 1,000 partitions, at the second try: in the first, the script's own producer timed out before the product had started |
| [The time limits](time-limit-runs.md) and [the simulator](causes-of-failing-seeds.md#seeds-9100001-to-9104500) | | have entries of their own |

**Not run on the last commits:** the referee's `squeeze`, `flood`, `sixty` and `outage`; `deluge` more than once, or with a leader killed; most of `lab/check`; five of the recorded histories;
5,000 new seeds on one build; and a build from an empty Maven repository.
