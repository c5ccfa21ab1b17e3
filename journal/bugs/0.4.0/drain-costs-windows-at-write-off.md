# A drain cost windows their finals at a write-off

Area: the hub.

**Found** by an independent test of the operator's tools, `drain-costs-windows-at-write-off`. A drained site never returned, a hub rebooted, and the site was written off. The window in which the drain had begun was 410 at both hubs.

**Cause.** Claims named drained sites too, since an accepted loss ends a drain and must not give its windows second finals. A claim has one time for each site, so it covered every earlier window that waited for the site.

**Fix.** Claims leave drained sites out. The version of the fleet that accepts a loss raises each claim for that site to the drain's end, which is the only case that needs it. Both hubs must do so, so it waits for format 11.

**Cost.** None. A window that waited across a drain can still be 410 after an accepted loss and a hub's reboot.

**Tests.** `DrainTest.aWindowThatWaitsForADrainedSite…`, and `aDrainedWindowWhoseFinalIsLostWithAHub…` for the other side.
