# The shipper waited 40 s at a paused node, and an outage's lines were booked late

Area: the shipper and formats.

**How it showed.** Two nodes were paused for two minutes, and one resumed just as the shipper turned to the other. The site sealed the whole outage before the
shipper came back, and 780,000 of 1,015,000 lines were late. The independent check of the clients found it.

**Cause.** [The fix for slow ways](shipper-slow-way.md) doubled the wait after each timeout.

**Fix.** After 5 s the shipper always tries the next node, but leaves one request at each node under way, and takes its reply on the next round.
It waits longer only at a node whose last request took long *to end*. At first only replies counted. The independent attempt to break that found that on 6.5 kB/s
the copies shared the way until the nodes cut them all off, again and again.

**Cost.** On a way that has just turned slow, one batch may travel four times. On a way that is known to be slow, one wait may still exceed 10 s.

**Test.** `SiteClientTest.aPausedNodeGetsNoMoreThanTheUsualTimeoutHoweverOftenItIsTried`.
