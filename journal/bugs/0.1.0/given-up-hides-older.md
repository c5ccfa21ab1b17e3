# One window that was given up made all older ones 410

Area: expiry and clocks.

**How it showed.** A query's `since` was older than the retention of finals, so its windows were made when they were first
read. Those on a minute could be answered from the roll-up, and the others were rightly 410. Once one of the latter had been
read, every older window was 410 too. The independent check of the promises found it.

**Cause.** A query remembered only the newest window that it had given up, and took each older one without a final for the same.

**Fix.** The verdict is [stored for each window](given-up-window-returns.md), and says nothing of any other.

**Cost.** See there.

**Test.** `ExpiredWindowsTest.aWindowThatWasGivenUpSaysNothingOfAnOlderOneThatIsMadeWhenItIsRead`.
