# An export of finals dropped their marks

**How it showed.** `skycube export --query` printed the rows of a final with `written_off` or `data_loss` just like any other's.
It was found by reading, and the independent check of the clients showed it on real processes.

**Cause.** Only rows are exported, and the marks are beside them.

**Fix.** A remark on standard error names each such window and its sites. The exit code stays 0, since the final is all that there will be.

**Cost.** None.

**Test.** `ExportCommandTest`.
