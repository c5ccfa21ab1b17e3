# An acknowledged query vanished

Area: the hub.

**How it showed.** A client deleted `q` at east, and at once put the same definition at west. West replied 200 with the
deleted query's id, and the query then vanished at both hubs. It took no fault. With the hubs apart, any gap would do.
The independent check of the operators' procedures found it.

**Cause.** For a query that it had already, a hub took an old confirmation as proof that the query still existed.

**Fix.** A deletion is acknowledged once the other hub or a site in service has stored it. So such a `PUT` now asks the other
hub for its latest changes, or else every site in service (`CatalogQuorum`). One of them has the deletion.

**Not chosen.** Waiting some seconds for news does not cover hubs that are apart. A hidden copy of the query, which takes
the name if the deletion turns out to be older, would never refuse. But it orders the two requests by two hubs' clocks.

**Cost.** A repeated `PUT` takes a round trip more. It is 503 while the other hub and a site are both out of reach. Without the
other hub, a site that is not in service no longer confirms a `DELETE`. The link protocol has two new messages.

If the deleting hub then loses its disk, [every site is asked](deletion-at-absent-site.md).

**Tests.** `QueryNamesTest.aQueryThatIsAddedAgainAtOnceAtTheOtherHubLivesOn`, and the two after it.
