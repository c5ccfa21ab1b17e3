# A flooded window's last records waited for minutes behind older tails

Area: floods and overload.

**How it showed.** In a flood at ten sites, three sites' parts of a window stood still from its middle on, and were still not
complete eight minutes after its end. A flood on thin links had once left a query with HAVING 110 s behind. The independent
checks found both.

**Cause.** A site stops following its open windows when its chain ends, or when it has made no cut for so long that the cube drops
its increments. A window that ends just then is covered only once the site loads it. But a site loaded no past window of a large
view while its sealed ones took an eighth of its heap, and a flood's tails take minutes to send.

**Fix.** A window that ended in the last two minutes, and whose seal the hubs lack, is loaded first, and also while memory is
short. It then lies in the spill, within the `OutboxBudget`. Only a site without room to spill still makes it wait.

**Cost.** More spill after a change of leader in a flood. Not measured.

**Test.** `FeedTest.aRecentWindowThatTheHubsLackIsReportedAlthoughOlderTailsHaveTakenAllMemory`.
