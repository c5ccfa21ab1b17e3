# Searches of stored records

Area: SQL.

## The problem

A search for log lines used one thread, put every sorted file back into the order of the log, and skipped nothing. A site scanned once for each round of a percentile,
refused any grouping beyond two million groups, and left its followers idle.

## What was built

**Lines.** All threads fill one list. Once it is full, its last line becomes a filter on the leading column, which runs before the query's own, narrows the span, and
goes to the followers. A sorted block gives its times, positions and places only for the records that are left. Those are the log's own, so ties go alike in sorted and
plain files. A block is skipped if its dictionary lacks some bytes that a LIKE or a short IN needs.

**Percentiles.** A question at a site keeps its scan's exact values, on the heap and then in the spill. Without room it scans again. Through a hub the panes already did that.

**Large groupings.** Beyond their memory, chunks are split by a hash of the keys into 128 partitions, which spill. Each is merged alone, and the plan keeps the groups that may be in the answer.
Letting one table spill as mapped slabs was rejected without a trial: its merge has one thread, and the plan's arrays for all groups lie on the heap.

**Followers.** The unit is a span of time and not a file, so it means the same at every node. The asker never waits: a thread without work takes a stripe back,
and the cancellation of the reply decides who has it. So there is no timeout to tune. A follower answers only if it has the stripe's seal at the asker's position.
Views with expressions or formulas stay with the asker, and so do stripes whose reply would have over 8 MB.

A hub's question still leaves panes, since a dashboard's next refresh reads them. Followers compute some of those.
