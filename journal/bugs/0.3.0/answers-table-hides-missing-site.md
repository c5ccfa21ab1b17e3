# `answers.NAME` hid what its windows lacked

Area: SQL.

**Found by** an independent test of the SQL and its clients.

**How it showed.** With one of two sites down, `SELECT sum(n) FROM answers.hits` gave half the records. psql had no error or NOTICE, and the HTTP answer had `missing: []`.

**Cause.** `AnswersTable` kept only whether each window was final.

**Fix.** The answer adds up the coverage of the windows that it reads (`WindowCoverageSum`): missing and written-off sites, marks, and exactness.
A window counts even if it has no rows, since the missing site may have had them. It does not count if WHERE rules it out by
`window_start`, `window_end`, `final` or `missing_sites` alone. DuckDB tests those terms against a table of the windows, so their spelling does not matter.
Recognising only `WHERE final` was the alternative. It would have failed a chart for the window just past its strict upper limit.

**Cost.** At the PostgreSQL port, a chart that reads an incomplete or estimated window is now an error, unless it filters on `final` or sets `skycube.partial`.

**Test.** `WholeAnswersTest.aQuestionAboutAnswersLacksWhatTheWindowsLackThatItReads`.
