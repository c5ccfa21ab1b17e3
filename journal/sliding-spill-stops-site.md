# One sliding query filled a site's disks and killed its leaders

**How it showed.** A top 100 by path over 5 minutes, sliding by 5 s, under 5,000 new paths a second, on disks of 800 MB. The
records took 2 MB. The leader spilled 35 MB a second and died of a fault in a memory access; the next died 10 s later. The
independent check of the sites' views found it.

**Cause.** Each of the 60 open windows had its own copy of what was withheld, in no budget. Spill files were sparse, so a full
disk came as a signal.

**Fix.**
- `OutboxBudget` bounds all outboxes by the heap and the free disk. The costliest view first leaves out the open windows that
  overlap, then sealed ones that wait their turn, and last all that are open. Only windows that have begun are left out
  (`Thinning`), so it lapses by itself. The hub shows them with `degraded_by: time`, and asks for them once they are sealed.
- `Spill` writes a file in full before it maps it, and never takes the log's reserve. Without room, a slab goes on the heap;
  if that is tight too, the uplink begins a new chain and the node goes on.

**Cost.** A window that is left out misses the 15 s. A slab takes its whole size on the disk at once, and the time to write it.

**Tests.** `ThinnedWindowsTest`, and `SpillTest.aSlabThatTheDiskHasNoRoomForIsRefusedBeforeItIsMapped`.

**What failed.** At first, on a nearly full disk, each new chain loaded the same owed windows at once and failed again, as the
independent attempt to break the fix found. While the spill has less room than half the heap, a view now holds one large past window
at a time (`FeedTest.withoutRoomToSpillItHoldsOneLargePastWindowAtATime`), and a slab is refused only after a collection.

**Not tried.** One copy of what is withheld for each slice, shared by its windows, would keep the 15 s. It is a new outbox.
