# The hubs cleared away a lookup's version that a query needed

Area: the hub.

**Found** by an independent test of the hubs.

**How it showed.** A query over a lookup was on one hub and one site. The hub lost its disk, and the lookup was replaced while the site was away. The query came back with the site, and was never answered.

**Cause.** The hubs cleared a replaced upload once neither knew of a query over it.

**Fix.** An upload from before the loss of a disk is kept until every site has been heard. Later ones are cleared as before, since no lost query can read them. A new query is also acknowledged
only once its lookups are on a second machine: their own upload may have got a 503.

**Cost.** After a reboot, the versions that were then in the catalog take their room for as long as a site is away.

**Test.** `CatalogChangesTest.aVersionIsKeptWhileAnAbsentSiteMayHaveAQueryOverIt`.
