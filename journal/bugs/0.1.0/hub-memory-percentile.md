# Percentiles over a flood's keys

Area: floods and overload.

**How it showed.** A p99 by path killed both hubs in a flood ([hub-memory.md](hub-memory.md)). With tails for all other
plans the hubs lived, but that window never became final, and held the sites' records. The check of overload found both.

**Cause.** Tails hold no histograms. And an exact percentile took a `Split` for each group, 20,000 a round, all in the heap.

**Fix.** When such a board is full, the hub asks for the window's `ExactValues`: a view of its own, with a cell for each
group and distinct value. It has no histograms, so it crosses and goes into tails like any listing. In the order of its keys
a group's count comes before its values, so `PercentileReader` finds each rank as it passes.

**Cost.** Every distinct value of that window crosses the link, and names may cross twice. That happens only on a full board.
Until the final answer, that window's percentiles stay as wide as their buckets.

**Tests.** In `HubMemoryTest`, the plans with percentiles, and `percentilesThatAreMergedOnDiskOutlastAHubsCrashAndAChangeOfLeader`.

**Rejected on paper.** Splits in the tail: a bucket with many distinct values takes several rounds, and a tail has none.
