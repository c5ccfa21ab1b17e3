# A hub with a slow disk made the other hub late

Area: the hub.

**How it showed.** With each sync of one hub taking 3 s, a batch took 23 to 29 s to show at the *healthy* hub. With the slow hub
dead it took 5.5 s. The independent check of the hub found it.

**Cause.** The site took the lag for the relay's, and sent to the slow hub directly. Frames for both hubs share the link's budget,
so those that waited there filled it, and no new frame was built.

**Fix.** `Delivery` passes a hub over for a minute if it says that frames wait there for over 2 s, one has now waited for 3 s,
and they wait under 1 s at the other hub. The other then leads, and the slow hub gets what it relays. That ends at once if the
other hub turns slow too or is lost.

**Cost.** The slow hub falls further behind, and [names the sites as missing](stale-site-not-named.md) once that is 15 s. If it is passed over for more than 1 MB of frames with no relay, that costs a new
chain. Not measured in a flood at sixty sites, where both hubs are busy.

**Test.** `NoWaitingTest.aHubWithASlowDiskDoesNotMakeTheOtherLate`: 42 s without the fix. The simulator can now stop a hub in the
middle of its work.
