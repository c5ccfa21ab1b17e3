# A window stayed 410 although its final had been copied

Area: the hub.

**Found** by the simulator's seed 9200167.

**How it showed.** An emptied hub had given a window up. The other hub came back with its final, which was copied. The hub was killed a second later, and said 410 for good.

**Cause.** The copy was synced, and only then was the verdict deleted, without a sync. A crash kept both. A stored final is never copied again, so nothing took the verdict back.

**Fix.** One write stores the final's heading and deletes the verdicts. A final that merely exists beside a verdict cannot lift it: a later query may have had it made anew.

Two writes nearby had the same flaw, and were put in a safe order. The note that a window was given up, which makes a hub ask again when the other comes back on another disk,
now precedes the verdict. And it names that disk only after the new search is noted. A crash at the first did no harm in a test, so neither has one.

**Cost.** One more look into the store for each copied final.

**Test.** `LateCopiesTest.aWindowThatWasGivenUpStaysFinalThroughACrashJustAfterItsCopy`. A crash at the first moment when a reader saw the final came too late to show it: later syncs had followed.
