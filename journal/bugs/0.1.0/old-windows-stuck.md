# Old windows were never opened while a site was away

Area: the hub.

**How it showed.** With one site down, a stream from half an hour back showed nothing of 181 of 360 windows. The independent check of
the hub found it.

**Cause.** A hub opens 64 old windows of a query at a time, newest first. Those that waited for the absent site never made room.

**Fix.** A window that lacks only sites which are out of reach no longer counts against the 64. So that a long `since` cannot fill
the heap during an outage, it counts again once 4,096 are open. Copying finals no longer depends on open windows at all.

**Cost.** During an outage a new query with a `since` makes the other sites send up to 4,096 windows at once, instead of 184.
Not measured.

**Test.** `OldWindowStreamsTest.everyWindowIsShownAlthoughASiteIsAway`.
