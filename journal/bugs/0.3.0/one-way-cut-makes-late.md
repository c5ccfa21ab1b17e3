# A follower that could not call its leader made records late

Area: the shipper and formats.

Found by an independent check of recorded requests under faults.

**How it showed.** One follower's calls to the leader stalled, while the leader's calls to it worked. A new producer got 503 there after 5 s,
tried the next node, and its record was late. That follower's `/health` was 200 throughout.

**Cause.** A request stopped holding the seal at its 503. And seals run behind only for a node that does not serve, which this one did not
know of itself.

**Fix.** A request that the site puts off holds the seal for 15 s from its arrival, as one in hand does. That covers a 429 too. A follower
is 503 once its leader has answered no call for 6 s.

**Cost.** While a site keeps refusing batches, its finals come up to 15 s later.

**Tests.** `PendingRequestsTest`, and `CrashTest.aFollowerThatHearsItsLeaderButCannotCallItDoesNotServe`.
