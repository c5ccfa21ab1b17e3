# Deleting a query did not free its spill

Area: floods and overload.

**How it showed.** Two minutes after the only query was deleted, a node still held 225 MB of spill and had stepped aside for a
full disk. `du` showed nothing. The independent check of the sites' views found it.

**Cause.** A mapping ends only when the collector finds its slab unused. Outboxes are old objects, and a node that has stepped
aside allocates almost nothing, so no collection came.

**Fix.** `Spill` counts what is mapped. While there is any, `SpillCollector` asks for a collection once a minute; every 5 s if the spill is
large beside the free room; and before it refuses a slab. That holds for hubs too. The launcher makes such collections concurrent.

**Cost.** One concurrent marking of the heap a minute while anything is spilled. Not measured.

**Test.** `SpillTest.aDiskThatIsShortGetsTheRoomOfUnusedSlabsBackBeforeANewOneIsRefused`.

**Rejected.** Closing slabs by hand. Snapshots of a table are read on other threads for as long as any answer keeps them.
