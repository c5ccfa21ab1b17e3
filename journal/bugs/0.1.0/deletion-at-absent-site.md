# A query vanished by a deletion that only an absent site had

Area: the hub.

**How it showed.** A hub deleted `q` while it reached only one site. It then lost its disk, and that site went out of reach. A `PUT` of the
same definition got 200, and the query vanished when the site returned. It was the known remainder of [an earlier fix](put-after-delete.md).

**Cause.** The other hub's reply counted as proof that there was no deletion, also if that hub had lost its disk.

**Fix.** The hubs tell each other when they last started without their hint, or removed the other (`DiskLosses`). After that, each asks
every site in service for its changes. Until all have replied, the repeated `PUT` of an older query is 503.

**Not chosen.** Replacing the query by a new one with another id would never refuse, but would end its streams on a repeated request.

**Cost.** After a hub's reboot, lost disk or removal, a repeated `PUT` of an older query is 503 until each site has been heard once, or is
written off. New queries, and repeats of those, do not wait. One new message, and two new keys in a hub's store.

**Tests.** `QueryNamesTest.anAcknowledgedQueryOutlivesADeletionThatOnlyAnAbsentSiteRemembers`, and the one after it.
