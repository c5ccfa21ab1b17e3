# A stream skipped a final that had been withheld for a moment

Area: the hub.

**Found** by the simulator's seed 9200120.

**How it showed.** At an emptied hub, a stream never got the final of a window from before its query was added. A read got it.

**Cause.** Such a final is [withheld](old-disk-changes-final.md) until the hub has heard the other's catalog. It was copied just before that. The stream's replay waits at a withheld window,
but had passed this one while it was open, and a withheld answer that was published was dropped.

**Fix.** A subscription remembers the finals that it had to withhold, and shows them once it may. It does not count them as settled until then. Moving the replay back instead would have repeated later finals.

**Test.** `LateCopiesTest.aStreamIsShownAFinalThatWasCopiedWhileItHadToBeWithheld`.
