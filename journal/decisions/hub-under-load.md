# Evener load and a shorter turn, for 300 sites

Area: the hub.

**Problem.** After [the last rebuilding](hub-turn.md), a hub of eight cores was 25 s stale at p99 with 300 sites and 10,000 queries. The target is 3 s.

**The target was missed again.** A site's second still costs a hub about 25 ms, so 300 sites need over 8 cores. The bare data path takes 0.5, and the roofline is some fifteen times away.
What has improved is the wait at 150 and 200 sites once the start is over, and the CPU at 60.

## On a quiet machine

Each hub had 8 of 32 cores and 14 GB. Each row is **one run**. "Before" at 60, 150 and 300 sites is from the entry above, on another day, so only the rows of 200 sites ran in turn.

```
bin/skycube bench --light --queries 10000 --follow 1000 --followed-refresh 1 --seconds 120 --seed 52 --sites N
```

| sites | hubs | cores | followed, s: p50; p99; worst | p99 after the first minute | kB a site-minute | finals audited |
| --- | --- | ---: | --- | ---: | ---: | ---: |
| 60, `--sizes 1,1,2,8` | before | 2.34 | 1.7; 4.1; 11.5 | 2.5 | 1,181 | 22 |
| | after | 1.94 | 1.8; 4.9; 11.2 | 2.5 | 1,192 | 36 |
| 150 | before | 4.39 | 2.0; 7.6; 13.7 | 4.4 | 1,032 | 45 |
| | after | 4.21 | 2.0; 11.7; **20.1** | 3.2 | 1,071 | 24 |
| 200 | before; the host held its cores back for 23 s in all | 4.73 | 4.9; 23.9; 38.5 | 26.6 | 1,084 | none |
| | after, without the earlier decoding | 5.17 | 2.3; 17.3; **31.5** | 4.9 | 1,068 | none |
| 300 | before | 6.00 | 8.3; 25.0; 37.9 | 26.9 | 834 | none |
| | after, without the earlier decoding; 180 s | 5.80 | 5.9; 26.1; **42.8** | 13.5 | 953 | none |
| | after; the host held its cores back for 174 s in all | 6.10 | 12.4; 49.9; **80.8** | 36.0 | 976 | 34 |

No audit found a wrong answer. The last run also left 6 windows not final 30 s after the traffic. **At 150 sites the start now broke the 15 s, in its first 15 s, where the earlier run had not.**
We suspected the compiler's new setting. A run with the old one was worse, with 35.1 s at worst and a p99 of 5.4 s after the first minute, but its host held the cores back for 189 s. So the cause is not known.
The harsh mix, absent sites and changes of queries were not run.

## Where a site's second goes

Five light sites' frames were recorded, and replayed for 25 sites through the decoder and the ledger. The machine was shared.

| | ms | |
| --- | ---: | --- |
| decoding | 8.4 | The listing's 16,000 cells take a third. No method has over 8% |
| applying and storing | 7 | 4 MB of garbage, with the decoder's |
| the collector | 3 | a site holds 20 MB |
| evaluating, steering and readers | 6 | from a real hub's profile |

A site sends 677 reports a second in the second minute. Half are of unread views, which the 15 s keep from being silent. About 150 are of members' own views, whose windows of five minutes began before their bundles.
The unread ones came together: **2,900 in one second,** twice a minute, against 300 in most.

## What was changed

The shared machine had a load of 30 to 190, so freshness could not be compared there. Most changes therefore have only a count or a CPU time of their own, from one run.

| change | its own figure |
| --- | --- |
| Unread views look for their seals on three beats, and count their intervals from there | Their peak is a third, by construction. Finals are as early, for **4% more bytes:** 447 kB for 430 in `trial --queries 10000 --read 1000 --sites 1 --rate 50000 --minutes 3`, other changes of that day included |
| A worker writes and syncs a commit while windows are evaluated | the hub's thread in the store, at 200 sites: 116 ms a second, and now 10 to 21, and 9 to 19 of waiting |
| Workers file a commit's reports by site, and entries are copied once less | the thread's own share of applying: about 52 ms a second, and now 20. Garbage fell by 13%, and total CPU did not move |
| The hub's compiler inlines as the JVM does by default | decoding and applying: 17.7 ms, and now 15.7. The compiler takes 1.4 cores in the first 10 s |
| An evaluation waits three quarters of a refresh for stragglers, and not half | not measured alone. A followed window had been evaluated nearly twice a refresh |
| An unread window rests 16 times as long as frames wait. After a change at some site, one evaluation of it is enough until its seals are due | not measured alone. An overloaded hub had made 1,160 such evaluations a second for 53 finals |
| A site slows its large reports first once frames wait over 0.4 s | not measured alone. The listing is a fifth of the work |
| A site's next frames are decoded while its last are applied | not measured alone. A busy hub had taken each site only in every other turn |

**The second between disk and shown** is no fault. Half of the sites are on disk after 0.8 s, but an evaluation waits for the last, and a twin on a long link comes 0.6 s later.

**Sync before show** now rests on one wait in `Evaluator`. With that wait removed, the test on real threads still passed, since a worker mostly wins the race. So `RealThreadsTest` also runs with the simulator's
own workers, which begin after the turn, and that fails at once.

## What failed, and what was not built

- **Reading the decoder's tables ahead** gained nothing: 8.8 ms under a profiler, against 8.4 without.
- **Decoders that yield to the workers.** At 300 sites a hub uses only 6 of its 8 cores, and its workers run three to four wide. A pool that held decoders back meanwhile met a load of 187 in its comparison, so it was left out, unproved.
- **Wider bundles** would save about a quarter, by estimate. A flooded member would have to leave its bundle in mid-window, at some sites only, as [their entry](bundles.md) says.
- **Flat tables, applied site by site.** The ledger's profile has no large part, and its small ones add up to a sixth. Sites would also contend for each window's keys.
- **A log of coverages** in place of their pages. Those are 45 of the 170 kB that a site-second writes, and about 2% of the CPU.

**What to do next:** the start, when every name is new and nothing is compiled, decides the worst wait from 150 sites on. After that, wider bundles and a smaller decoder are the only large factors left.

## The details in release 0.4

**A leader or a hub that is short of room.** **When a leader is short of CPU,** `WorkTimer` ends each frame after half a second, so the cheap views leave first.
A round that has taken 3 s leaves its small groups to be merged later (`DeferredGroups`). A window that is slow to load,
as a flood's is at a new leader, is reported with the caps that its panes store until its `WindowLoad` ends.

**When a hub is short of memory or disk,** `WindowTotalsBudget` tells the sites that a window is *full*, and they treat
it as flooded. They do the same to their costliest windows when frames wait too long at a hub
([details](../bugs/0.1.0/hub-memory.md)).
