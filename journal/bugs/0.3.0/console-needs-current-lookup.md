# The console read a standing query with today's lookup

Area: clients and tests.

**Found** by an independent test of the console. The query never showed once its lookup was deleted. Once that was replaced, a firing alert had no records.

**Cause.** The console had the query's text explained anew.

**Fix.** It asks for the stored query. If a lookup has changed, the view of the records says that it lacks the query's conditions, since a question cannot read an old version.

**Test.** `ConsoleRecordsChecks.aQueryIsShownAndTracedAfterItsLookupHasChanged`.
