# The command line did not say that a column was added later

Area: clients and tests.

**Found** by an independent test of the command line. An export had 1,000 of 10,000, and no remark.

**Cause.** Its list of marks lacked `kept_from`.

**Fix.** It has that mark, as the console does.

**Test.** `AnswerTextTest.aWindowThatBeganBeforeASiteKeptAColumnMayLackRecords`.
