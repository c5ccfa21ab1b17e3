# A held seal vouched for a hub's slow clock

Area: expiry and clocks.

**Found** by an independent check of a record of clients' requests.

**How it showed.** A hub's clock was 30 s behind, and a silent lease held a site's seal. For about 10 s, windows that the hub had answered were 404.

**Cause.** A hub trusts its own clock if that is up to 10 s after a site's seal. A seal that stands still is passed by every slow clock in turn.

**Fix.** A seal that the site's frames have shown unchanged for 7 s vouches for no clock. Letting the other hub's clock decide would not do: that hub may go by the same wrong leader, and the two would then confirm each other for good.

**A second case.** A clock that is a few seconds behind fits the seal before the hub can tell that it is held. In the simulator a hub that was 7 s behind went by its own clock, and one that was 12 s behind did not.
Now two leaders that agree outweigh any seal. With only one site, either clock may be the wrong one, so a window that has begun by that leader's is 503 and not 404.

**Tests.** `WrongClocksTest.aSealThatALeaseHoldsDoesNotVouchForAHubsSlowClock` and the one after it. Both failed without the second fix.
