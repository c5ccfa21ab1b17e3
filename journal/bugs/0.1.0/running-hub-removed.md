# A running hub was removed, with no partition

Area: the hub.

**How it showed.** A hub was restarted with a topology that left out the other, while the only site was down for a moment. The other
was removed although it ran. The independent check that followed up earlier leads found it.

**Cause.** A hub cannot dial one that its file lacks, so only the sites' greetings vouched for that one. A new leader greets both hubs at
once, before it has reached either.

**Fix.** `RemovalCheck` listens for 8 s. A running hub asks the other every 5 s whether it was removed, and that now counts as a sign
of life. A site also tells a hub whenever it gains or loses the other.

Two related gaps were closed. After a removal, edits of the sites waited only for sites in service, so a hidden hub could go on making
finals with one that had just retired or was yet to begin. They now wait for those too. And a new site, `since` or `until` waits while no site in service is in reach,
since a hub that then lost its disk would hear of it from no site. A new region was made to wait too, and that was undone: the documents
promise that it needs no site.

**Cost.** After a removal, an edit can wait up to a day for a retired site that has stopped,
unless it is written off.

**Tests.** `HubRemovalTest`, `MissedChangeTest.anEditOfTheSitesWaitsUntilOneInServiceCanStoreIt`.
