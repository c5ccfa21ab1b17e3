# From a decoded frame to the merged totals

Area: the hub.

For each cell a hub copied the key, hashed it, wrote an entry, read that back and hashed the row again. For each report it ran some ten streams, and wrote one
entry of coverage to RocksDB. **Times here are rough** unless they say otherwise: they are thread CPU on a busy machine, from `skycube ledger FILE DIR --sites 20` on the
4,000 queries of [codec-speed.md](codec-speed.md).

| change | cores to apply and store |
| --- | ---: |
| before, five frames in a commit | 0.154 |
| rows by number, shared coverage, and ten frames in a commit | 0.064 |
| fewer objects in small tallies, and entries sized ahead | 16% less |
| large pages for the heap | 13% less, and 7% less decoding |

The three changes of the second row were not timed apart.

## Rows by number

A `Tally` remembers, for each number that the chain gave a key, the key's row. A name is read once for each site and window.

We considered arrays that are indexed by the window's rows directly. They are smaller when all sites have the same keys. But with keys such as client addresses each site has a three-hundredth
of the rows, so a second, sparse form would have been needed. A tally in the order of arrival serves both, at about 45 bytes a key.

## Merging on arrival

`MergedTotals` keeps the sum over all sites, and postings are added to it. It is a cache: it is made by the first evaluation, so a window that nobody reads pays nothing, and anything
unusual drops it, such as a new chain or a write-off. The code that fills it also serves GROUP BY site.

Upper bounds are still added up at each evaluation, over the rows of the sites that withhold. Each report voids its site's caps, so keeping those sums would go through the same rows on arrival instead.

## Coverage

The plan was one position for each frame, so that an unchanged view sends nothing. But only 1.3% of reports are empty at 4,000 queries, 9% at a refresh of 1 s and 22% at a hundredth of the traffic,
and an empty report already costs a fraction of a bit. So the protocol stayed. The cost was at the hub, and there a `Coverage` is now an immutable value that all of a site's views in step share. A frame works out
each distinct step once, and stores a page for every 256 views.

## Storing

A log of the frames themselves would write a ninth of the bytes. It needs checkpoints of the decoders, some 2 GB at 300 sites by our estimate, and it ties stored data to the codec's version, which changes
with every model. So windows keep their entries, in the old format, and old folders open unchanged.

What cost most was one write for each report. After a large commit, decoded frames now gather for up to 200 ms, and a window gets one write for all their sites. A small cluster never waits.
The hub's thread still waits for the sync.

## The distance to the floor

The spike adds a cell in 2 ns, with one window for each view and no caps, checks or new keys. All in, we take about 150 ns a cell. No part stands out: first lookups by name take a fifth, writing
entries a sixth, RocksDB a tenth, and most of the rest is cache misses on the dozen objects of a `SiteTotals`. The next step would be one table for all sites' totals of a small window.

## The whole hub: no figure yet

We tried once: `skycube bench --light --seconds 120 --settle 5 --seed 31 --sites 60 --queries 4000 --hub-heap-mb 10000`. For lack of time, f884822 ran on 18 cores and this work on the other 14 of one machine.
That was a mistake. Both fell behind, each with about 200,000 violations of freshness, and the machine's cores also waited for their host. The old hub took 1.76 cores while its answers were 90 s stale at the median. The new
one's CPU was cut off in the saved output. Its 22 finals and 6 open answers that were audited were right. We do not know whether its light sites or its hubs were the limit.

So a tenth of the old CPU is not shown, and the parts above, at a third of their old cost, suggest that it is not reached. The two versions must still be timed alternately, each alone on the machine.
