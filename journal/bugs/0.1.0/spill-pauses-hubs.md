# A flood filled both hubs' disks with spill

Area: floods and overload.

**How it showed.** One listing by path, 600,000 new paths, and disks of 250 MB. Both hubs paused and stayed 503, also for
the DELETE that would have ended it. `du` showed little, since spill files are deleted. The check of earlier leads found it.

**Cause.** Boards spilled to the store's disk without a budget. The paused thread was the only one that could drop them.

**Fix.** The limit on all boards' bytes (`BoardBudget`) is at most a quarter of the room that the disk has left. Tails, which
are compressed, take the rest of the flood.

**Cost.** On a nearly full disk, large listings are degraded until they are final.

**Test.** `BoardBudgetTest.aBoardIsFullBeforeItsSpillCouldFillTheDisk`.

**What failed.** A collection while the hub is paused frees too little, since the boards are still in use.
