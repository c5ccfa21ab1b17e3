# One site leader's clock made new queries begin in a year

Area: expiry and clocks.

**How it showed.** In a cluster with one site, a node whose clock was a year ahead became the leader. 23 of 25 queries that
were added in the next 25 s got 201, and began 365 days later. The independent check of the hub found it.

**Cause.** A new leader holds the seal for a while. The hub's right clock was then over 10 s past the seal, so nothing bore it
out, and the hub took the leader's.

**Fix.** A leader whose clock cannot fit its own site's seal, with any lateness, does not outvote a hub's clock that does. For
a smaller error the hub cannot tell which of the two is wrong. A query then begins at the earlier time, unless the seal has
passed that: a `from` that is too early costs only backfill.

**Cost.** None known.

**Test.** `WrongClocksTest.theOnlySitesLeaderDoesNotDateQueriesByItsWrongClockWhileItHoldsTheSeal`, a year ahead, ten minutes
ahead and a year behind.

**Tried first.** Trusting any clock between the seal and the leader's. With an hour of lateness, a hub that is 50 minutes behind
would then have been trusted for good.
