# A sum over answers had an upper bound below the truth

Area: the hub.

**Found** in a recorded history on real processes, in 6 of 4,702 degraded answers.

**How it showed.** A standing query summed the last 30 s of a listing by domain. It gave one domain the bounds `[2, 2]`, where the covered batches had three records.
The third was withheld by a site in the oldest of the three windows, which had `unlisted` up to 5. Finals were right. The simulator's test of queries over answers had not met the case.

**Cause.** The exact windows of a span are merged into one row for each group, and that row carried the time of the span's first window. A group gets a row in doubt for each window that has
unlisted groups, unless that window lists it. So when the first window was such a one, the merged row passed for its listing, and the group got no row in doubt. Any other place in the span was safe.

**Fix.** Merged rows carry the time of the span's first exact window. All windows of the span pass the query's tests of time alike, so nothing else changes.

**Test.** `DerivedQueriesTest.aSumAllowsForWhatAWindowLeavesUnlistedWhereverThatWindowIsInItsSpan`. Without the fix it fails where that window is the first.

## A question got 404 during a replacement

In the same history, `SELECT * FROM answers.NAME` once got 404, "that window has a later definition of the query". A late confirmation had given an open window to the new definition after the question had
looked up the old one. That is now 503, so the client asks again. Test: `DerivedQueriesTest.aQuestionIsToBeAskedAgainIfAReplacementTakesAWindowWhileItIsRead`.
