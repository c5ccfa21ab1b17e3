# 300 sites and 10,000 queries, on many machines

Area: tests and the lab.

## The question

What gives way first in a hub of 8 cores at the target's size? One machine cannot say. At 19f0be3, 60 light sites under 4,000 queries took 10 of its 32 cores
and 18 GB by themselves, while each hub took 1.5 cores. So 300 of them under 10,000 queries need about 100 cores. The smallest cluster for that has twenty machines
of 8 cores with fifteen light sites each, one for each hub, and one for the readers.

## The runs

Each had `--light --queries 10000 --follow 1000 --followed-refresh 1 --sizes 1,1,2,8 --seconds 150`, and was run once. Readers had a stream for each query at each hub, with the full heading.
The machines' network took about a third of a core at a hub. Light sites turned out cheaper than on one crowded machine, so later runs had twelve machines for them.

| commit | heap, GB | registering, s | freshness p50, p99, s | cores | what gave way |
| --- | ---: | ---: | ---: | ---: | --- |
| 19f0be3 | 24 | 102 | 65, 145 | 1.85 | The forecast of each site's backlog priced every view at every reading of the status. That took half of the hub's thread at first, and five sixths once windows were owed. |
| 09e6c53 | 14 | 51 | 42, 150 | 5.24 | Evaluating took 60% of that thread, and taking in frames 10 to 18%. Each evaluation walked all sites several times. Once answers were late, naming the overdue sites and the unfinished windows added to it. The heap had 10 GB alive. |
| 28253d6 | 14 | 34 | 15, 84 | 6.10 | The heap: 11 GB were alive, full collections took 2 s, and windows were read back from disk again and again. |
| 81c2c0d | 14 | 35 | 16, 58 | 6.11 | The processors. There was no full collection at the end, but the machine was three quarters busy, and the hub's thread about two thirds. |

These were stopped before their windows were final, so no rows were audited. [What was changed between them](../decisions/three-hundred-sites-hub.md) has its own entry, as has [the heap](../decisions/hub-heap.md).

That left the question how many sites the last version does hold. Six of the same machines then played 120 sites, which it [nearly held](../../docs/performance.md#a-hub-under-10000-queries) on 5.2 cores.
So the target needs a hub that is between two and three times cheaper.
