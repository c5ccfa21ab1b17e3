# Two hubs on backups proved an old fleet to each other

Area: the hub.

**How it showed.** A site was cut off and written off. Both hubs were then put back to backups from before that, and heard only that site.
They made finals with it, where they had given finals without. It was a known issue, and had no test.

**Cause.** A hub doubted its fleet only once a newer one had shown its disk to be old. Until then its word was proof for the other.

**Fix.** A hub that starts without its hint doubts its fleet from the start (`FleetProof`), as an emptied one does. Two such hubs make
no final until one of them has heard every site in service.

**Cost.** A backup cannot be told from a reboot. So if both hubs reboot while a site is away, even the queries without that site get no
final until it is back or written off. The status says so. Open answers go on, and hubs that reboot in turn do not wait. No format changes.

**Test.** `MissedChangeTest.twoHubsOnOtherDisksDoNotProveTheFleetToEachOther`, with backups.
