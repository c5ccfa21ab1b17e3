# A question over thousands of unmade windows never ended

Area: the hub.

Found by an independent test of stored finals, with the script `question-over-reader-never-ends`. A question with a timeout of 5 s over 17,280 unmade windows of a query over answers had no reply in 100 s, and the hub worked on after its client had left.

**Cause.** The windows are found before the SQL runs, and only the SQL had a deadline.

**Fix.** `ScanLimit` ends that work once the client has gone. Working out windows ends with 503 after the timeout, or 10 s if that is more. What was made stays stored.

**Cost.** A question over more open or unmade windows than fit its timeout must be asked again.

**Test.** `ExpiredSourcesTest.aQuestionStopsWorkingOutAReadersWindowsOnceItsClientHasGone`. Only the script shows the timeout.
