# A DELETE said 404, and the query lived on

Area: the hub.

**How it showed.** With no fault, a query was added at east and at once deleted at west, which replied 404. Likewise a new definition
got 409 at west for a query that east had just deleted. The attempt to break [the fix for the opposite order](put-after-delete.md) found it.

**Cause.** Both replies went by the hub's own catalog.

**Fix.** The hub first asks the other hub, or else all sites, for their latest changes (`CatalogQuorum`).

**Cost.** Such a reply takes a round trip. While the other hub and a site are both out of reach it takes 8 s, and the `DELETE` is then 503.

**Test.** `QueryNamesTest.aHubAsksForNewsBeforeItSaysThatANameIsUnknownOrTaken`.
