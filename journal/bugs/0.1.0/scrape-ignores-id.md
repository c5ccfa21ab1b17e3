# A scrape ignored `id=`

Area: clients and tests.

**How it showed.** Windows and streams are 404 with the `id` of a query that no longer has the name. A scrape gave the new query's values. The
independent check of the clients found it.

**Cause.** The scrape never read that parameter. It also looked the name up twice, so a query that was replaced in between got the old one's labels.

**Fix.** It checks `id`, and takes the answer only from the definition that it has read.

**Cost.** None.

**Test.** `CommandChecks.aReaderWhoNamesAnIdGetsNoAnswersOfAnotherQuery`.
