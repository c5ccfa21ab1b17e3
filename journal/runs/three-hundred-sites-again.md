# 300 sites and 10,000 queries, tried again

Area: tests and the lab.

**The target is still missed.** The changes below are in b103a3d4, and **not in the product**: the tests with real processes have not run on them.

## The questions for many machines

300 light sites need about 50 cores and 160 GB by themselves, so one machine cannot play them ([three-hundred-sites.md](three-hundred-sites.md)).

1. Does ace37b75, which keeps open windows in memory, still fall behind at that size, and where do its cores and its heap go, the collector and native code included?
2. One machine shows that 300 sites would take about 7.5 cores, and that the largest sites fall furthest behind. Does the hub keep up once it serves the oldest frames first, the views' reports are spread over the seconds, and
   objects are prefetched? What is left then?
3. It then fell behind at the first minute's end. Does it keep up without reading windows back, with cheaper percentiles and with rarer merges of the store?
4. Then cores idled while frames waited, and some sites took the wait for a thin link. Does it keep up with larger batches and fewer evaluations of sealed windows?
5. It does not quite. Does it hold 200 sites, which need about 35 cores, with right rows? Do ten changes of queries a second then delay answers?

## The runs

Each ran once, on fifteen machines of 8 cores, with `--light --queries 10000 --follow 1000 --followed-refresh 1 --sizes 1,1,2,8 --hub-heap-mb 14000`, for 150 s (the last for 130 s), under a profiler.
From the third on, the hubs had another kind of processor, so the rows do not compare well. Only the last was audited.

| question | sites | registering, s | freshness p50, p99, max, s | cores | what gave way |
| --- | ---: | ---: | ---: | ---: | --- |
| 1, ace37b75 | 300 | 34 | 11, 42, 83 | 5.7 | Decoding took 1.6 cores, the collector 1.3, applying 1.0, evaluating 0.6 and the store's merges 0.3. |
| 2 | 300 | 28 | 9, 34, 69 | 6.1 | After the first minute, reading windows back took up to 0.7 cores, percentiles 0.5 and merges 0.5. |
| 3 | 300 | 39 | 9, 36, 89 | 5.1 | With 64 batches in hand, cores idled while frames waited. Some sites stood still for 50 s. |
| 4 | 300 | 29 | 9, 24, 45 in a sample | about 6 | The processors, with the collector at 1.6 cores. Some sites still fell 40 s behind. |
| 5 | 200 | 25 | 3.1, 9.5, 25 | 5.6 | It missed the 15 s 8,438 times; in a sample, only in the first 10 s. 58 finals and 3 open answers were audited, and were right. |

Both hubs of the last run, and one of the fourth, had `-Xms14000m -XX:+AlwaysPreTouch`. In the fourth that cut the collector from 1.1 to 0.6 cores in the first half minute.

**Roofline.** A site sends 1,050 reports and 17,500 cells a second, and its decoder passes over 67,000 known keys. On one machine, 80 sites that repeated five sites' frames took 2.3 cores.
That makes about 7.5 for 300 (estimated), against the spike's 0.5. The profile is flat, so the rest needs numbers that the fleet shares, and no objects for each site and view.

## The changes

| change | gain, roughly |
| --- | --- |
| A reply about a released window discards it unread, and sealed windows may idle for 40 s | reading back: from 0.3 to 0.7 cores, to under 0.05 |
| `StoreSizing` lets a large hub merge its files rarely | merges: from 0.4 cores to 0.1 |
| Reports and totals are prefetched, and coverage lies by site | applying, in a replay: 14.4 s, against 16.1 and 20.2 s |
| Percentiles select instead of sorting, and sealed windows rest while replies trickle in | from about 0.4 cores to 0.25 |
| The oldest frames go first; a large fleet spreads its views over the seconds; reports are checked as they are decoded | not measured by themselves |
| A site does not blame its link while a hub is known to be behind | it did not end the stalls |

**What failed.** Prefetching the decoder's models, more inlining, a tenuring threshold of 1 and larger survivor spaces gained nothing that we could see.

**Where to look next.** The worst answers come from single sites that stand still while the median site is under 10 s behind. By reading, their link's estimated rate falls to its least once frames wait for seconds at a hub,
and a round of refreshes then needs many tiny frames that each wait as long. That is a guess, which no run confirmed.

**Not run:** ten changes of queries a second at scale, a flood with a hub killed, a hub of 16 cores, and the CPU beside the last release's.
