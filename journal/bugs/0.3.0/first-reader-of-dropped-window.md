# A first reader did not wait for a window that the sites had dropped

Area: the hub.

**Found by** `simulate --visits --seeds 9510044`, whose sites have 16 kB of memory.

**How it showed.** The first reader of an [unwatched query](../../decisions/unwatched-queries.md) got, after half a second, an answer that was over 5 s old at a refresh of 1 s. It was right, and within the 15 s.

**Cause.** The sites stopped following the running window just after the reader came. Such a window has to be asked for, so a site's reply to the waking does not speak of it, and the site must not be named as missing.
One test served both for naming and for waiting, so the wait ended too. The report that the hub asked for came 250 ms later.

**It stays open.** `lab/patches/first-reader-awaits-asked-window.patch` has the reader wait for that report too, within the same 2 s. But a restarted hub's first readers then also wait for a dead site,
and `HubMembershipTest` saw that site named as missing 11 s after its death. So the patch was taken out again. A fix must tell those two cases apart.

**Test.** `UnwatchedQueriesTest.aFirstReaderWaitsForAWindowThatTheSitesMustBeAskedFor`. It is expected to fail. It is that seed, so it can drift away from the bug.
