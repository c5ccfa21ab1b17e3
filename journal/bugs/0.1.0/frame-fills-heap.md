# A frame within the limits could exhaust a hub's heap

Area: security.

**How it showed.** It was left over from [the limits on a site](site-fills-hub.md). A stolen key could send 100 names of 16 KB for 300 windows in 2 kB,
and a hub of 512 MB died. Tighter limits had refused sound sites, as the independent check of freshness found.

**Cause.** A commit held every board that its frames named, and all that it would write, until one last step. A limit could only guess what that came to.

**Fix.** The limit on copying is still the whole heap, or a third of the free disk if that is less, but at least 256 MB. The work is done in parts instead, and counted by what it really takes.

| what grew | what bounds it |
| --- | --- |
| the changes to write | `AtomicWrite` stages them on the disk beyond 1/32 of the heap. They still take effect all or none, also through a crash |
| one board's new keys or totals | `Entries` and `Posting` write pieces of 1 MB. A sheet of over 1/16 of the heap is not rewritten |
| the boards in memory | `ViewReportApplier` holds one at a time. The `Shelf` counts the tables that really are on the heap, whoever loads them, and lets go as they grow |
| a frame while it is decoded | `DecodingHeapCheck` looks at the heap itself, once the frame has taken 1/16 of it |
| what cannot be cut | a status has at most 4 MB of splits and coarse groups, and sites keep to that. A table has at most 32,768 sums beyond 2^63 |
| long names in evaluations, answers and orders | they count in the `EvaluationBudget`, and an `OrderBook` starts over beyond 1/16 of the heap |

**The first version fell short.** We sent 14 kinds of crafted frame to a real hub of 512 MB, and two still stopped it. One had empty reports of 500,000 views,
so each view now counts for what a hub keeps of it. The other filled 550 windows of real top lists with long names, which is the table's last row.
A third named over a million empty windows. The hub lived, but stood still for 6 s at a time, sorting them to find those that it could discard.
It now sorts only those, 20,000 in a turn.

**Cost.** The folders' format is 7. A commit of over 1/32 of the heap is written twice. A frame of over 1/16 of it may cause a collection, and ends its chain
if there is still no room. A window whose sums break the limit is 503 until it is final. Speed was not measured. A thief can still keep a hub busy.

**Tests.** `LargeFrameTest`, `DecodingHeapCheckTest`, `EvaluationBudgetTest`, `VettingTest`, and the newest of `FrameLimitTest`, `OrderBookTest`, `OutboxTest` and `TotalsTest`.
