# A new query took a lookup that had been replaced

**Found** by an independent test of the hubs.

**How it showed.** In a partition, east acknowledged an upload. A query that was then added at west kept the old version for good. One-time questions there were final by it too.

**Cause.** A hub checked only its own catalog for the newest upload.

**Fix.** Before it adds a query over a lookup, the hub asks the other hub, or else every site, as it does before it confirms a query that exists. It adds nothing until then, so the 503 leaves no such query behind.
A one-time question makes the same inquiry, for up to 3 s. If that fails, it is answered with the version at hand and is not final.

**Cost.** One round trip between the hubs for each such query and question. With one hub or one site away, both still succeed. With both away, or a site away after a hub's reboot, the query is 503.
In the last case, uploading the lookup again ends the wait.

**Tests.** `CatalogChangesTest.aHubThatMayHaveMissedAnUploadAddsNoQueryOverThatLookup`, `afterALostDiskAQueryOverALookupNeedsTheAbsentSiteOrANewUpload` and `QuestionLookupsTest`.
