# A new query took a lookup that had been replaced

Area: the hub.

**Found** by an independent test of the hubs.

**How it showed.** In a partition, east acknowledged an upload. A query that was then added at west kept the old version for good. One-time questions there were final by it too.

**Cause.** A hub checked only its own catalog for the newest upload.

**Fix.** Whoever a hub asks before it adds such a query must include somebody whom the other hub tells before it acknowledges an upload.

| option | verdict |
| --- | --- |
| A query needs the other hub or every site, and an upload one site | Built first. With one hub down and any of sixty sites away, no query over a lookup could be added. The independent script for [a cleared lookup](lookup-cleared-under-query.md) does just that, and had to be changed |
| An upload needs the other hub or every site, and a query one site | In the same state no lookup can be changed, although it is promised to be as durable as a query, on two machines |
| Add the query, and bind it to the right version later | A query's parts depend on its lookups' rows, so it would become another query |
| **The hub that took a lookup's latest upload needs one site for both. The other hub needs that hub or every site for both** | Chosen. One hub can always go on, and that script passes unchanged |

A hub stores its upload first and asks for news then, so of two that upload at once, one sees the other's. A one-time question makes the same inquiry as a query, for up to 3 s.
If that fails, it is answered with the version at hand and is not final.

**Cost.** One round trip between the hubs for each such query and question, and one more for each upload. With one hub or one site away, all still succeed.
With both away, they are 503 at the hub that did not take the latest upload, and so is a query over a lookup that was first uploaded in that state.
After a hub's reboot with a site away, the query is 503 until the lookup is uploaded again, which takes the other hub.

**Tests.** `CatalogChangesTest.aHubThatMayHaveMissedAnUploadAddsNoQueryOverThatLookup` and the three tests after it, `afterALostDiskAQueryOverALookupNeedsTheAbsentSiteOrANewUpload` and `QuestionLookupsTest`.
