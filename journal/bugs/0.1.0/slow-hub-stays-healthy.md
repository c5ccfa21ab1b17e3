# A hub on a slow disk fell behind, and was still healthy

Area: the hub.

**How it showed.** With each sync taking 1.5 s, a hub was 45 s behind. Its answers [named the site as missing](stale-site-not-named.md), but `/health` was 200, so no client
turned to the other hub, which was fresh. The independent check of the promises found it.

**Cause.** A hub syncs for each frame of a site. It noticed only a single turn of over 5 s.

**Fix.** `/health` is 503 while the last five syncs each took 300 ms or more, and a site whose frames wait at the hub for over 2 s is 15 s behind. All that must hold, so that a flood
does not make both hubs unhealthy. The hub goes on answering.

**Tried and lost.** To go by the age of a site's reports. The independent check of this fix made both hubs unhealthy with one starved link.

**Cost.** None in speed. A hub now also applies a site's small frames under one sync, so it falls behind less often.

**Test.** `NoWaitingTest.aHubThatFallsBehindOnASlowDiskIsNotHealthy`. The timing of real syncs has no test of its own.

**A lead that was ruled out.** A site's new leader once took 6 s to reach the other hub while its home hub had stopped. Its log shows that it was connected to the other at once, and
that its own thread was late on saturated cores. The two dials do not wait for each other: `aNewLeaderDoesNotWaitForItsHomeHubThatHasJustStopped`.
