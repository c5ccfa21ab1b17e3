# Open windows with a FILTER were 503 after the upgrade from 0.1.0

Area: clients and tests.

**Found** while [nulls](../../decisions/nulls.md) were added, and listed as a known issue.

**How it showed.** A query with `count(*) FILTER (WHERE bytes >= 0)` had no answer for the windows that were open at the upgrade, until they were final.

**Cause.** Release 0.1.0 dropped that condition, so it kept one total where there are now two, or kept them in another order. The hub could only append counts of nulls.

**Fix.** `LegacyTotalsMapping` finds each total's former place, by comparing the filters for records without nulls. The rewrite that adds the counts of nulls follows it.

**Cost.** Those windows lose their percentiles' splits and relative caps, so some bounds are wider until the sites have repeated them.

**Tests.** `LegacyOpenWindowsMigrationTest.aQueryWhoseFilterNowLeavesOutNullsKeepsItsTotalsAndCoverage` and `aTotalThatHasBecomeTwoIsInBoth`. It has not run on a real folder of 0.1.0 with such a query.
