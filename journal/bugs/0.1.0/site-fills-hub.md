# One site could fill a hub's heap and disk

Area: security.

**How it showed.** By a review of every message that a site can send. A few kB unpacked to 256 MB. A frame of 4 MB decoded to 1 GB, and one block could
name any number of windows. Waiting frames, windows, views, names, splits and catalog entries had no limit, and 16 links could hold 160 MB each.
Costly messages queued in front of all other sites', and empty frames were relayed without any budget.

**Cause.** Every budget of the hub asked sites to withhold, and relied on their doing so.

**Fix.** Each step now has a limit of its own, far above what a sound site needs.

| step | limit |
| --- | --- |
| `NodeLinks` | a node's links hold 64 MB together, and five new ones may come a second |
| `FairQueue` | peers share the loop's time equally |
| `Messages.decodeFromSite`, `Links` | 4 MB for a piece of the catalog, 96 MB for all, 64 kB for anything else but frames |
| `SiteLine` | 32 MB of waiting frames, a new chain a second, 100 relayed frames a second |
| `DecodingLimit`, `FrameLimit` | a quarter of the heap and 30 s of CPU to decode a frame, and as many bytes as the heap has to copy |
| `Shelf`, `SiteQuota` | boards leave a full heap at once. A site is refused when its windows would soon stop the hub |

**A first attempt fell short.** The independent attack on it stopped both hubs with one frame of 60,000 reports of one view, each of which stored all
the view's bookmarks again. They are now stored once for each commit, and `FrameLimit` counts the work on them. A frame may also start a window only once,
and hold no name that a record cannot have.

**It also refused sound sites,** as the independent check of freshness found. 32 paths of 16 KB in six sliding top lists made frames that counted as 700 MB, in
each new chain. And in another site's outage, well-compressed totals counted as 200 times their room on disk. Now a site ends a frame at 16 MB of names, a
frame may count as much as the whole heap, and nobody is refused for the disk until that is really nearly full.

**Left.** A frame just within these limits could still exhaust the heap, until hubs came to [apply a frame in parts](frame-fills-heap.md). One could [still fill a small disk](thief-fills-small-disk.md). A thief can load a hub as a flood does.

**Cost.** Not measured. A sound site that has filled fifteen sixteenths of a hub's room on disk is now refused, where the hub would soon have paused.

**Tests.** `OversizedInputTest`, `SiteLineTest`, `SiteQuotaTest`, `FrameLimitTest`, `DraftTest`, and the newest of `FalseReportsTest`, `FalseClaimsTest`, `LinkLoopTest` and `LinkSecurityTest`.
