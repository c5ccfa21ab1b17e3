# A hub that was added again brought back a query after its 404

Area: the fleet.

**Found** by the simulator's seed 9200143, and a second case by reading its cause.

**How it showed.** A hub was removed behind a partition, and the one site with it was written off. It went on taking queries. A `DELETE` at the other hub was 404, and the query returned when the hub was added again.

| case | cause | fix |
| --- | --- | --- |
| The query was added after the removal | [The note of a 404](denied-query-returns.md) covered only queries from before the removal | While a hub is the only one, it covers all up to the sites' seals |
| The 404 came after the hub was added again, and before it was heard | No note was kept, since the fleet had no removed hub | Such a `DELETE` is 503 until that hub is heard, if any site is written off |

Covering all queries up to the 404 at any hub was considered, and lost. The other hub may have a query whose `PUT` got 503, and acknowledge it after the 404. The note would then delete it.
The seals are used in place of the clock so that a query from just after the 404 is safe from a clock that differs.

**What remains.** The note misses what the hidden hub took in the last seconds before the 404, or after a hub of another name had replaced it. Both need a removed hub and a written-off site that still run, and take queries.

**Cost.** In a fleet with a written-off site and a hub that was added again, a `DELETE` of an unknown name is 503 at the other hub from its start until the two have met.

**Tests.** `QueryNamesTest.norOneThatItTookAfterARemovalOfWhichItHadNotHeard` and `noQueryIsCalledUnknownUntilAHubThatWasAddedAgainIsHeard`.
