# `max(x, n)` over answers was merged, and a BLOB came back as its text

Area: SQL.

Found by an independent test of stored finals, with the script `reader-merges-top-values`.

**Causes.** A standing query over answers took `max(key, 3)` for a plain maximum, and merged its source's windows first, which drops repeated values. A result has a BLOB as `\x` and hex digits, and `answers.NAME` cast that text to a BLOB.

**Fix.** Only a call with one argument lets windows merge. A table's BLOB column is decoded from hex.

**Cost.** Such a query reads all its windows at each revision.

**Test.** `ExpiredSourcesTest.aReaderAndAQuestionGetTheSourcesOwnValues`.
