# A hub's wrong clock emptied a query's scrape

Area: expiry and clocks.

**How it showed.** A hub's clock was ten minutes off. Its windows were right, but `/v1/queries/NAME/metrics` was 503 with the
clock ahead, and empty with it behind. The independent check of the hub found it.

**Cause.** The handler chose the newest window by the machine's clock.

**Fix.** It asks the hub for the cluster's time. So do the two other places that still read the machine's clock: the status,
for a site that has yet to begin, and the test of whether an open top list is owed narrow bounds.

**Cost.** One more call to the hub's thread in each scrape. Not measured.

**Test.** `WrongClocksTest.theNewestWindowIsChosenByTheSitesTime`.
