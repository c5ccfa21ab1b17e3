# Readers went on with another query that had taken the name

Area: clients and tests.

**How it showed.** `query apply --replace` ran while others read. An export went on with the new query's rows under the old header, and exited
with 0. A watch that had missed the deletion showed a count that fell from 18,300 to 2,040. The console showed the new rows under the old SQL.
The independent check of the clients found all three.

**Cause.** They asked by name, and neither an answer nor a revision says whose it is.

**Fix.** Windows and streams take `id=`, as `DELETE` does, and are 404 if the name stands for another query. All three readers send it.

**Cost.** A read with `id` always waits for the hub's thread.

**Tests.** `CommandChecks.aReaderWhoNamesAnIdGetsNoAnswersOfAnotherQuery` and `QueryWatchTest.aWatchDoesNotGoOnWithAnotherQueryThatHasTakenTheName`.
