# A longer retention made an expired final again, with other rows

Area: expiry and clocks.

**How it showed.** A final of 150 counted a site that was later written off. It expired, and `retention.finals` was then made
longer. The same window was now final with 100. The independent check of the operators' procedures found it.

**Cause.** A hub judged expiry by the present retention alone, and nothing recorded how far it had deleted. A read opened the
window anew, and the other hub truthfully denied having a final.

**Fix.** A hub stores the time up to which finals have expired, before it deletes any. The hubs tell each other that time, so a
lost disk does not forget it. Such a window is 410 for the queries that existed then. A hub
also deletes nothing until it knows that its fleet is current, since an old disk may have a shorter retention.

**Cost.** A retention that was shortened by mistake can no longer be undone from the sites' records for the same query. A new
query with a `since` gets those windows.

**Test.** `ExpiredWindowsTest.aLongerRetentionDoesNotMakeADeletedFinalAgainEvenAtAnEmptiedHub`.

**Two bugs in the first fix.** It served any final that was there, also one that a later query with the same plan had had made
again. Reads and streams now keep to the verdict. And that time also passed windows that were still open, as in an outage longer than the retention. The
very restart that made the retention longer then turned them 410. The independent attempt to break the fix found both. The time
now stops before the oldest window that is owed: `aLongerRetentionSavesAWindowThatHasBeenOpenForLongerThanTheOldOne`.
