# The console showed no whole window of a query with many slides

Area: clients and tests.

**Found** by an independent test of the console. A firing rule with 60 slides had no row.

**Cause.** It followed the 30 windows that began last.

**Fix.** It draws the 30 up to the one that ends next.

**Test.** `ConsoleRecordsChecks.aQueryWithManySlidesIsShownByWholeWindows`.
