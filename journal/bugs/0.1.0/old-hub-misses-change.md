# A hub on a lost disk made finals under an old fleet

Area: the hub.

**How it showed.** A site was cut off and written off. One hub then lost its disk, and started on that site's side of the
partition. It made a final of 100 where both hubs had given 0. After a missed change of region, the other hub even copied such
finals, and regressed under `after`. The independent check of operators' procedures and the check of recorded histories found it.

**Cause.** After 8 s a hub went on with whoever it had heard, and called its disk current.

**Fix.** A hub without a hint makes no final, and writes no hint, until it has the catalog of the other hub or of every site in
service. Until then open answers that use `region` are 503, since any site may have moved. Two emptied hubs, which would only
repeat the same site's word to each other, make no final until one has heard every site (`FleetProof`). As a second defence, a final is copied
only if the fleet allows its sites, and a final follows an `after` only if it covers it or says why not.

**Cost.** After a reboot or a lost disk, while the other hub and a site are both away, finals wait even where that site has no part,
and so do open answers that use `region`. One new message and one new key. Speed was not measured.

**Tests.** `MissedChangeTest`, `OtherFleetTest`.

**Not taken.** A digest of the fleet in each revision. A window that is open while a site is added has revisions under both
fleets, and the later rightly follows the earlier.
