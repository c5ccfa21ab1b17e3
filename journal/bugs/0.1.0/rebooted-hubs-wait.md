# After both hubs reboot, no answer is final until every site has been heard

Area: the hub.

**How it shows.** Both hubs reboot while a site is away. A query whose WHERE leaves that site out is exact and complete, but not `final`. The promises say that it is.

**Cause.** A reboot loses the hint that proves a disk to be current, so both hubs may be on backups. A change of the fleet is stored at the hubs and at any one site. The absent site may
have the only copy of a write-off, a new site or a new region that touches this query.

**Why it stays.** To give the mark is to [make another final](two-backups-miss-change.md) in that case, which looks just the same: `MissedChangeTest.twoHubsOnOtherDisksDoNotProveTheFleetToEachOther`.
A change could be stored at a majority of the sites, so that hearing a majority would do. But a write-off must work while most sites are lost, and earlier changes were not stored so.
The rows are right meanwhile, and only the mark waits.

**Test.** `MissedChangeTest.anExactAndCompleteAnswerIsFinalAfterBothHubsHaveRebootedWhileAnotherSiteIsAway`, which is expected to fail.
