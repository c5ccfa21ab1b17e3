# A hub that was out of heap and disk stopped

**Found** by an independent test of storage: four exits in two runs with a heap of 300 MB, and none in two with 512 MB.

**Cause.** A table could neither spill nor grow on the heap. The hub took that for a failing disk, both in a merge of a large final and while it applied frames.

**Fix.** A merge changes only tables of its own, so it is now given up and tried again. `WorkerPoolTest` shows that.

**What remains.** A frame that is half applied has changed totals which readers have seen. To drop those [made answers regress](failed-spill-regresses.md), and now costs the window its open answers.
A restart reads them from the store as they were. To do that in the running process, the hub would have to undo a commit over all views and take its frames again. That was not built.
