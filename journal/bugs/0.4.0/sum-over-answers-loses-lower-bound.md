# A sum over the answers of a query with HAVING lost its lower bound

Area: the hub.

**Found** by an independent test of the core (`sum-over-answers-loses-lower-bound`). It came with [the fix of the coverage](coverage-over-answers.md).

**How it showed.** An exact 90 was followed by `[null, null]`, and the row became `_maybe`.

**Cause.** If one window was behind, its whole stretch kept its sure rows only where the source lists all groups.

**Fix.** They also stay where HAVING only sets floors on counts and sums (`Plan.keepsItsRows`). For any other source, the windows before its oldest unfinished one form a stretch of their own, which keeps its bounds.

**Not changed.** A further record can take a row out of an open window under LIMIT or an upper limit, so the true sum can fall. Its lower bound then falls too, to that of the final windows.
So it does for a floor that only the outer SQL tests, though that row could stay.

**Cost.** One more run of merged rows for each such source.

**Test.** `DerivedQueriesTest.aSumKeepsTheLowerBoundOfAllRowsThatNoRecordCanTakeAway`.
