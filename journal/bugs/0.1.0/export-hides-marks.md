# An export and a scrape dropped an answer's marks

Area: clients and tests.

**How it showed.** `skycube export --query` and the scrape gave the rows of a final with `written_off` or `data_loss` just like any other's.
The independent check of the clients found it.

**Cause.** Both carry rows, and the marks are beside those.

**Fix.** The export remarks on each such window on standard error. Its exit code stays 0, since the final is all that there will be.
`skycube_answer_sites` has the states `written_off` and `data_loss`.

**Cost.** Two more series for each scraped query.

**Tests.** `ExportCommandTest` and `AnswerMetricsTest.boundsBecomeSamplesAndNoTwoRowsShareTheirLabels`.
