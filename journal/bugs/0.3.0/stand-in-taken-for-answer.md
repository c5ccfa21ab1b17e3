# A stand-in was taken for an answer

Area: SQL.

**Found by** two independent tests: of the hubs, and of SQL under faults.

**How it showed.** While a query's outer SQL was suspended, a stream sent an answer without rows for a window and never sent its final.
A read with `after` a final got that answer too. Killing one DuckDB child was enough.

**Cause.** `OuterEvaluator` returned its stand-in like any answer. Final parts never change again, so nothing made the stream try again.

**Fix.** `WholeAnswer` says whether it is a stand-in. A stream keeps such a window waiting, and its id stays before it. `after` gets 503.
The stand-in no longer regresses either: it is the window's last answer, which names as missing the sites that have reported since.
A child that dies is replaced once before the query is suspended.

That fix caused another bug, which its own script showed. The stream now asked for the costly window at the end of every pause, and each failure paused the later windows again, for good.
So a window that fails again pauses only those that have failed, and they take turns.

**Cost.** A suspended window whose last answer the hub has forgotten, as after a restart, is 503. SQL that runs out of memory runs twice.

**Tests.** `WholeAnswersTest.aStandInIsNotTakenForTheFinalByAStreamOrAfterARevision`, `OuterEvaluatorTest.aWindowThatHasGrownTooLargeNeverRegresses` and `aWindowThatAlwaysFailsKeepsNoLaterOneFromItsFinal`.
