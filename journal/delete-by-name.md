# A DELETE by name hit another query

**Found** by earlier independent tests, and listed as a known issue and a limit. The third case was found by reading the code.

| how it showed | cause | fix |
| --- | --- | --- |
| Hubs that were apart had each given a name to a query. One DELETE, sent to both, deleted both | Each took it for the first request | A hub that has not shared the query with the other first asks it, or every site. If it cannot, the reply is 409, which asks for the id |
| A DELETE that was repeated after an hour deleted a newer query | A timer decided what was a repeat | A name that was ever deleted takes the id. The timer and the list of unconfirmed deletions are gone |
| A token deleted another's query that had just been added at the other hub | The owner was checked before the hub had asked for news | It is checked on the query that is about to be deleted. A lookup whose owner changes during that wait is 503 |

[An earlier design](wrong-answers-at-hubs.md#a-repeated-delete) of the first fix replied 503. The client would then have repeated the request after the hubs had met, and hit the older query. A 409 ends its tries.
That was not enough: the simulator loses replies, and its seeds 18, 23, 83 and 93 deleted the older query, which took the name while the request waited. So the hub first stores which query the request was meant for.

**Cost.** A job that replaces a query by name must send `?id=`. Nothing tells its nightly DELETE from a late repeat of the last one.

**What remains.** Only the newest 1,000 deletions are remembered by name, since the catalog is bounded.

**Tests.** `QueryNamesTest.aDeletionByNameThatIsRepeatedAtAHubThatIsApartSparesItsQuery`, `aDeletionByNameThatIsRepeatedAfterAnHourSparesANewerQueryToo`, and
`CatalogChangesTest.aClientDeletesNoQueryOfAnotherOwnerThatArrivesWhileItsRequestWaits`.
