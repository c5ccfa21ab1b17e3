# A site that had left ended a window that it was not in

Area: expiry and clocks.

**How it showed.** A retired site still ran, and its leader restarted. An open window that had only another site in it turned
410 at both hubs. It took a window longer than `retention.records`. The independent check of the operators' procedures found it.

**Cause.** A site that has left still follows every query, but the hubs need nothing of it, so its records expire. Its new chain
could not load the open window and said `Gone`, which the hub took from any site that the query had ever covered.

**Fix.** Only a site that counts in a window can end it. The hub remembers which site said so, and forgets that if a change of
the fleet takes the site out of the window before the verdict.

**Cost.** None known.

**Test.** `ExpiredWindowsTest.aRetiredSiteThatStillRunsDoesNotEndAWindowThatItIsOutside`.
