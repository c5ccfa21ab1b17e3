# The shares of a hub's heap, in one place

Area: the hub.

**Problem.** Seventeen classes each took a fraction of the heap, and nobody had added the fractions up. A rebuild of the hub moves memory between them, and could not see what it took from the others.

**What was done.** `HeapShare` lists every share, and the classes ask it. No share has changed. Added up, they are:

| use | shares | of the heap |
| --- | --- | ---: |
| windows, which a flood fills | totals, kept answers, evaluations, tail pages | 0.95 |
| one step of the work | decoding, trimming, orders, copies, a write, merged rows | 0.47 |
| readers | cursors, outer SQL's results, alerts, a scrape | 0.41 |
| connections | HTTP, PostgreSQL, link handshakes | 0.78 |
| all | | **2.61** |

So each use fits, and all of them at their limits at once do not. No test or run has shown that to stop a hub. Two things guard it: large tables go to the spill once half of the heap is in use (`SlabPlacement`),
and a frame is decoded only if the heap really has the room (`DecodingHeapCheck`). Neither covers cursors and connections.

**Options.**

- *Shrink the shares until they add up to one.* A calm fleet of 300 sites already meets the limits on windows, so that would make it worse. It also changes behaviour, which this step must not.
- *Reserve from one pool,* as Trino's memory contexts do. A use may then have more while the others are idle, and the sum holds by construction. That is the right end, and belongs with the rebuild of the windows' totals, which changes what they weigh.

Until then `HeapShareTest` holds each use under one heap, and keeps the sum from growing.

**Left out.** `DuckDbPool` lies below the hub, and limits each result to 1/32 of the heap by itself. `BacklogPace` and `FrameApplyCostLimit` derive rates and refusals from the heap's size, and hold nothing.
