# A cheaper turn and a smaller store, for 300 sites

Area: the hub.

**Problem.** A hub of eight cores fell half a minute behind at 300 sites and 10,000 queries ([where the time went](../runs/where-the-time-goes-at-300-sites.md)).
[Bundles](bundles.md) and the table coder take work away. This entry is about what they leave: applying and storing reports, evaluating, the one thread, and the heap.

**The target was missed.** A hub now carries 150 sites. At 300 it is as late as before, and it takes 2.3 cores at 60 sites, where one was the aim.

## On a quiet machine

Each hub had 8 of 32 cores and 14 GB. The new hubs also have bundles, unwatched queries and the table coder. Each row is **one run**, with seed 52. Cores and bytes are of the second minute.

```
bin/skycube bench --light --queries 10000 --follow 1000 --followed-refresh 1 --seconds 120 --seed 52 --sites N
```

| sites | hubs | cores | followed, s: p50; p99; worst | p99 of the second minute | kB a site-minute | violations | finals audited |
| --- | --- | ---: | --- | ---: | ---: | ---: | ---: |
| 60, `--sizes 1,1,2,8` | 0.3.0 | 3.32 | 1.9; 6.6; 13.4 | 5.3 | 1,203 | 0 | 18 |
| the same | new | 2.34 | 1.7; 4.1; 11.5 | 2.5 | 1,181 | 0 | 22 |
| 150 | new | 4.39 | 2.0; 7.6; 13.7 | 4.4 | 1,032 | 0 | 45 |
| 300 | new | 6.00 | 8.3; 25.0; 37.9 | 26.9 | 834 | 1.8 million, of freshness | none |
| 150, `--fault sites:flood=0.06@45+60 --fault west:kill@70+5` | new | 4.62 | 3.3; **103; 106** | 105 | 2,139 | 0.3 million, and 4,279 windows not final 45 s after the traffic | none |

The last row's cause was not found, and 0.3.0 was not run on it. Its staleness begins at the kill, so it is probably the restarted hub's. The lab took 13 of its 16 cores there.
An earlier run at 300 sites, without the last five changes below, was 48 to 62 s stale before its flood, and 176 s after a kill in it.

| where the time goes | 60, 0.3.0 | 60 | 150 | 300 |
| --- | ---: | ---: | ---: | ---: |
| main thread, %: computing; waiting for a core or other threads; idle | 53; 13; 32 | 47; 9; 44 | 66; 14; 18 | 66; 33; 0 |
| cores: applying and evaluating, on the workers | 0.87 | 0.66 | 1.43 | 2.18 |
| decoding | 0.85 | 0.57 | 1.22 | 1.17 |
| links and readers | 0.37 | 0.38 | 0.55 | 0.35 |
| the collector | 0.24 | 0.11 | 0.25 | 1.41 |
| compactions | 0.34 | 0.04 | 0.06 | 0.06 |
| receipt to a hub's disk, s: half; 90% | 1.6; 2.3 | 0.7; 1.4 | 1.0; 2.4 | 5.9; 12.1 |
| receipt to shown | 1.9; 3.2 | 1.7; 2.3 | 2.0; 3.8 | 8.3; 16.1 |

**Why.** The design had counted on five times fewer reports. In these two minutes a site still sends 700 a second, and later 530, and each costs about 5 µs after decoding, nearly all in cache misses.
At 150 sites' cost, 300 need over 8 cores. The bare data path takes 0.5, so the roofline is some sixteen times away. At 300 about half of the main thread's work was serial in a profile on the busy machine.

**What to do next:** find why a hub that restarts in a flood stays stale; apply a frame's small reports site by site, into flat tables, while the decoder still has them in its cache; and ration new names at a cold start.
Half of the answers are also shown a second after they are on disk, where it was 0.3 s. That may be the wait for stragglers, and was not looked into.

## Each change by itself

The machine was shared and busy, with a load of 30 to 150 on 32 cores, and each figure is one run. So CPU times compare only roughly, and freshness does not compare at all.
Most are of one hub under a profiler, in ms of CPU a second, with a scratch patch that left the second hub out:

```
bin/skycube bench --light --sites 150 --originals 5 --sizes 200,20,1000,200,1 --queries 1500 --follow 500 --followed-refresh 1 --seconds 120
```

| change | measure | before | after |
| --- | --- | ---: | ---: |
| Keys are numbered across windows, and cells are added a column at a time | cores to apply and store 40 sites, by `skycube ledger` | 0.129 | 0.096 |
| Write buffers of up to 128 MB, by the heap and the free disk | compactions | 145 | 37 |
| Cells are stored by their chain's numbers | MB written a second | 42 | 22 |
| | the store's write, on the hub's thread | 63 | 48 |
| | `skycube ledger`, on its own thread | 0.077 | 0.079 |
| The sites' totals are read ahead | finding them and their rows | 121 | about 100 |
| Plans share a window's `SiteSummary` | finding the sites, for each site and evaluation | not measured alone | |
| A site's coverages lie together | storing their pages, at 100 sites before and 60 after | 41 | under 12 |
| Turns are spaced by the number of connections | turns a second at rest, likewise | 190 to 270 | about 100 |
| A late hub takes a listing's first names for no flood | the listing's final, 90% by, in s | 17.7, at 100 sites | 5.1 |

These came after the first run on a quiet machine had failed, and were measured only together, above:

- **Arrivals get half as long as the last poll took.** They had 20 ms between turns, however long those were. The other hub and all readers each count as one sender, so they were served last.
- **A turn's share of evaluations grows with the time since the last.** With 256 unread windows to a turn of 1.5 s, the finals of a minute's end took half a minute, and their totals stayed in memory.
- **A ranking of few groups is concluded in its own turn.** Its cost was judged by all sites' cells, so at 300 sites nearly every ranking waited a turn longer.
- **Tables spill once 4 GB are left,** on a heap of over 8 GB, and idle windows leave memory at half of the heap and not at a quarter.
- **The collector keeps a fifth of the heap young, and promotes after one collection.** It had missed its pause goal and shrunk to 600 MB. The old generation then held 7 GB, of which 3.5 were alive.

## Flood defences

In calm runs the hub declared no window full. It was the sites that did: one frame that had waited 3.5 s, as at every cold start, sent each backlog of over 25 kB by its tail.
The limit is now what the late hub takes in a minute, which is 430 kB at that wait and 150 kB at 10 s. One hub with 100 sites and 1,500 queries then met a flood
at all sites for a minute with no violation, at worst 11.9 s stale, and had its finals 17 s later.

The pace that a hub grants was left alone. It limits only top-ups: each site may put 50 kB into a refresh whatever its share, which at 300 sites is 15 MB a second of new names.
**That floor is the last constant for a size of fleet, and is the likely cause of the slow first half minute.** A lower floor would press a calm listing, unless the pace also grew with the refreshes that a hub takes promptly.

## The heap's shares

Parts that gain nothing from a large heap now have a ceiling in `HeapShare`, where their users' own ceilings moved too. At 14 GB the shares add up to under 1.8 heaps. A small heap's are as before.
The decoders' models, at about 12 MB a site, are in no share. [One pool](heap-shares.md) is still the right end.

## Not built

- **Syncing while evaluating.** After packing, the write is under a tenth of the hub's thread, and the wait for the disk 1 to 2%. Decoders use the other cores meanwhile. The scheduler's visits come between the commit and the
  evaluations, and they read totals, write to the store and serve followers. So "sync before show" would have needed a gate on every output in place of the one on reading.
- **Histograms kept merged, and upper bounds shared between plans.** They are 33 and 22 ms of 3,300 at 150 sites.
- **One evaluation a refresh.** A followed window is evaluated 1.2 times a refresh already, and less often when the hub is behind.
- **One table for all sites of a small view.** At 300 sites a hub has 1.5 million `SiteTotals`, and their objects are 0.5 GB of 3.5. Their cache misses matter more.

## What failed

- Reading each report's objects ahead, as is done for the sites' totals, only moved the misses: 45 ms became 25 and 20.
- Storing large values as the store's blobs would spare the compactions, but finals would pin every blob file. That needs a second column family, which release 0.3 cannot open.

## Did the fixes of 0.4 cost bytes?

No. [Three pairs of runs](../runs/cost-of-the-fixes-of-0.4.md) had shown 5 to 8% more. On the virtual clock, where a hub always keeps up, 0.3.0 and 3aea942a send 976 and 977 kB up a minute, and get 41 and 42
(`trial --queries 1000 --refresh 1 --sites 3 --minutes 2 --seed 41`). In the runs above, one load sent from 750 to 907 kB as the hub kept up better or worse.
