# A written-off site brought back a query that had been called unknown

Area: the hub.

**How it showed.** The independent check of [an earlier fix](deleted-query-returns.md) suspected it, and the simulator showed it. A query was at one hub and one site. The hub lost its
disk, and the site was written off. A `DELETE` was 404, and the query returned with the site. In the same way a deletion came back, and took a query whose `PUT` had got 200 meanwhile.

**Cause.** A hub does not wait for a written-off site before it answers, but took whatever that site brought later.

**Fix.** Once a hub has heard all sites in service after a lost disk, a written-off site is told to drop the older queries and deletions that the hub lacks. Until then they are taken, since
the hubs may have lost everything. Such a site no longer counts as a query's second machine, unless no site is in service.

**Cost.** A query that only a written-off site has is given up with that site. A `PUT` is 503 at a hub that reaches only written-off sites.

**What remains.** A retired site can do the same. To wait for it would make those requests 503 for good after a reboot, since a retired site is stopped. To drop its query would lose
what was acknowledged, for one lost disk and with no operator's word. It is a known issue. A hub also takes the entries if it is emptied and hears that site before all the others.

**Tests.** `QueryNamesTest.aWrittenOffSiteDoesNotBringBackAQueryThatWasCalledUnknown`, and the four after it.
