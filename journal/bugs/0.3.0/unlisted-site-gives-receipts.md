# A site that the fleet lacked confirmed records

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** `apply site` was 503, and the nodes were started all the same. With both hubs up the site confirmed 200 records. It could then be added only with a later `since`, so no final counted them.

**Cause.** The site went by its own file's `since`. The hubs turned it away in the TLS handshake, so it never learnt better.

**Fix.** The hubs [show it the fleet](added-site-misses-write-off.md), which it stores in its log. `FleetStandingCheck` replies 503 to batches while that fleet lacks the site. This needs no new message or format.

That first let a forged fleet with another schema and no sites stop a site, as `ForgedFleetTest` showed. The check now passes over a fleet that the log's schema does not fit, as the rest of the node does.

**What remains.** A site that has never heard a hub goes by its file, since a site that is cut off must save.

**Test.** `FleetStandingCheckTest.aSiteSavesRecordsUntilItHearsOfAFleetThatLacksIt`.
