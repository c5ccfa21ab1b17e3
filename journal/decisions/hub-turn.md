# A cheaper turn and a smaller store, for 300 sites

Area: the hub.

**Problem.** A hub of eight cores fell half a minute behind at 300 sites and 10,000 queries ([where the time went](../runs/where-the-time-goes-at-300-sites.md)).
[Bundles](bundles.md) and the table coder take work away. This entry is about what they leave: applying and storing reports, evaluating, the one thread, and the heap.

RESULT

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

These came after the first run on a quiet machine had failed, and were measured only together, in the last run:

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

Parts that gain nothing from a large heap now have a ceiling in `HeapShare`, where their users' own ceilings moved too. At 14 GB the shares add up to under 1.8 heaps, and at 3 GB still to about 2.5.
The decoders' models, at about 12 MB a site, are in no share. [One pool](heap-shares.md) is still the right end.

## Not built

- **Syncing while evaluating.** After packing, the write is under a tenth of the hub's thread, and the wait for the disk 1 to 2%. Decoders use the other cores meanwhile. The scheduler's visits come between the commit and the
  evaluations, and they read totals, write to the store and serve followers. So "sync before show" would have needed a gate on every output in place of the one on reading.
- **Histograms kept merged, and upper bounds shared between plans.** They are 33 and 22 ms of 3,300 at 150 sites.
- **One evaluation a refresh.** A followed window is evaluated 1.2 times a refresh already, and less often when the hub is behind.
- **One table for all sites of a small view.** At 300 sites a hub has 1.5 million `SiteTotals`, and their objects are 0.5 GB of 3.5. Their cache misses matter more: see above.

## What failed

- Reading each report's objects ahead, as is done for the sites' totals, only moved the misses: 45 ms became 25 and 20.
- Storing large values as the store's blobs would spare the compactions, but finals would pin every blob file. That needs a second column family, which release 0.3 cannot open.

## Did the fixes of 0.4 cost bytes?

No. [Three pairs of runs](../runs/cost-of-the-fixes-of-0.4.md) had shown 5 to 8% more. On the virtual clock, where a hub always keeps up, 0.3.0 and 3aea942a send 976 and 977 kB up a minute, and get 41 and 42
(`trial --queries 1000 --refresh 1 --sites 3 --minutes 2 --seed 41`). In the runs above, one load sent from 750 to 907 kB as the hub kept up better or worse.
