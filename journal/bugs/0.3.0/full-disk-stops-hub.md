# A hub that was out of heap and disk stopped

Area: clients and tests.

**Found** by an independent test of storage: four exits in two runs with a heap of 300 MB, and none in two with 512 MB.

**Cause.** A table could neither spill nor grow on the heap. The hub took that for a failing disk, both in a merge of a large final and while it applied frames.

**Fix.** A merge changes only tables of its own, so it is given up and tried again. A turn of the hub cannot be undone, so its tables are no longer refused: they take the last third of the heap,
which the refusal had kept free. That also holds for the workers that help with the turn. The window cache counts such tables, and lets other windows go to keep within half of the heap.

| option | why not |
| --- | --- |
| Drop a window whose frame is half applied | That [made answers regress](../0.1.0/failed-spill-regresses.md) |
| Wait inside the allocation until there is room | Only the waiting thread can free the hub's own tables, and [such a pause had lasted for good](../0.1.0/spill-pauses-hubs.md) |

**Tests.** `WorkerPoolTest` and `NoRoomAnywhereTest`, which had demanded that a hub stops. Two runs of the old build on real processes, with heaps of 160 and 200 MB and a nearly full disk, did not show the exit again.
So only the simulator has shown the fix.
