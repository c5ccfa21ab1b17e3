# A DELETE by name hit another query

Area: the hub.

**Found** by earlier independent tests, and listed as a known issue and a limit. The third case was found by reading the code.

| how it showed | cause | fix |
| --- | --- | --- |
| Hubs that were apart had each given a name to a query. One DELETE, sent to both, deleted both | Each took it for the first request | A hub that has not shared the query with the other first asks it, or every site. If it cannot, the reply is 409, which asks for the id |
| A DELETE that was repeated after an hour deleted a newer query | A timer decided what was a repeat | A name that was ever deleted takes the id. The timer and the list of unconfirmed deletions are gone |
| A token deleted another's query that had just been added at the other hub | The owner was checked before the hub had asked for news | It is checked on the query that is about to be deleted. A lookup whose owner changes during that wait is 503 |

[An earlier design](../0.2.0/wrong-answers-at-hubs.md#a-repeated-delete) of the first fix replied 503. The client would then have repeated the request after the hubs had met, and hit the older query. A 409 ends its tries.
That was not enough: the simulator loses replies, and its seeds 18, 23, 83 and 93 deleted the older query, which took the name while the request waited. So the hub first stores which query the request was meant for.

**Cost.** A job that replaces a query by name must send `?id=`. Nothing tells its nightly DELETE from a late repeat of the last one.

**After 1,000 other deletions** the tombstone goes, since the catalog is bounded, and a repeat then deleted a newer query. Now a hub first puts
32 bits of the name's digest into the catalog, and waits until a second machine has them.

| option | verdict |
| --- | --- |
| Ask for the id of every query, once any tombstone has gone | Safe, but a job that deletes queries with unique names would stop working at its 1,001st |
| Keep 20,000 tombstones | It only moves the limit, and each has a signature of its own |
| Keep the names on the hub's disk | An emptied hub cannot tell which it has lost |
| A Bloom filter in the catalog | Entries never change, so each update would send the whole filter to every site |
| Digests, in one entry for each 1,000 deletions (chosen) | 5.3 bytes a name. With 100,000 names, one unused name in 43,000 needs its id. From 200,000 on all do, and nothing grows |

Names that 0.2.0 had forgotten already cannot be brought back. `CatalogBoundsTest` counts entries exactly, and now counts these too.

**Tests.** `QueryNamesTest.aDeletionByNameThatIsRepeatedAtAHubThatIsApartSparesItsQuery`, `aDeletionByNameThatIsRepeatedAfterAnHourSparesANewerQueryToo`,
`aDeletionByNameThatIsRepeatedAfterAThousandOthersSparesANewerQuery`, which failed without the digests, `DeletedNamesTest`, and
`CatalogChangesTest.aClientDeletesNoQueryOfAnotherOwnerThatArrivesWhileItsRequestWaits`.

The hub at first also kept those digests in a set, which took four times their size. `LongRunTest` found it growing. The set is now built from the catalog's entries when it is needed.
Those entries still grow by about 5 bytes a name, up to their bound.
