# One sliding query filled a site's disks and killed its leaders

Area: floods and overload.

**How it showed.** A top 100 by path over 5 minutes, sliding by 5 s, under 5,000 new paths a second, on disks of 800 MB. The
records took 2 MB. The leader spilled 35 MB a second and died of a fault in a memory access; the next died 10 s later. The
independent check of the sites' views found it.

**Cause.** Each of the 60 open windows had its own copy of what was withheld, in no budget. Spill files were sparse, so a full
disk came as a signal.

**Fix.**
- `OutboxBudget` bounds all outboxes by the heap and the free disk. The costliest view first drops the groups of the open windows
  that overlap, then sealed windows that wait their turn, and last the groups of all that are open. Such an open window keeps a
  `WithheldSummary`: it reports its coverage as usual, with caps in place of groups, and says `sketch`. It is loaded again once it is sealed.
- `Spill` writes a file in full before it maps it, and never takes the log's reserve. Without room, a slab goes on the heap;
  if that is tight too, the uplink begins a new chain and the node goes on.

**Cost.** Such a window has wide bounds until it has ended. A new leader loads every open window, if only for its caps. A slab takes its whole size on the disk at once, and the time to write it.

**Tests.** `ThinnedWindowsTest`, and `SpillTest.aSlabThatTheDiskHasNoRoomForIsRefusedBeforeItIsMapped`.

**What failed.** The first fix stopped following those windows altogether, so they missed the 15 s, which come before narrow bounds.

At first, on a nearly full disk, each new chain loaded the same owed windows at once and failed again, as the
independent attempt to break the fix found. While the spill has less room than half the heap, a view now loads one large past window
at a time ([and the views take turns](small-disk-never-final.md)), and a slab is refused only after a collection.

**Not tried.** One copy of what is withheld for each slice, shared by its windows, would keep the bounds narrow too. It is a new outbox.
