# An upgrade, or a rollback, stopped every chain of queries over answers

Area: the hub.

**Found** by an independent test of the upgrade from 0.4.0 (`upgrade-breaks-chained-readers`, `rollback-suspends-chained-readers`). Both came with
[the fix of a sum's bounds](coverage-over-answers.md), which was written while format 10 could still change. Neither was released.

**After the upgrade, a reader of a reader was 500, and its rule did not page.** A stored cut had gained the member `summedOutputs`, which was null in those of 0.4.0. It is now empty there.
The sample of 0.4.0 had been made by the later build, so no test saw it. It is now made by 3fd3fde1, and has such a chain.

**After a rollback, a chain that the new build had added was suspended.** Its cut called a reader's sum a total, which 0.4.0 does not. That now waits for the confirmation (`TOTALS_OF_READERS`).

**Cost.** A chain that was cut before the confirmation keeps wider bounds in its open answers, until it is replaced.

**Tests.** `StoredSamplesTest` on `0.4.0`, and `DerivedQueriesTest.aReadersSumIsStoredAsATotalOnlyOnceNoHubCanBeRolledBack`.
