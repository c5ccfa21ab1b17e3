# A new query's window was answered from records that were about to go

Area: expiry and clocks.

**How it showed.** A query with an old `since` was added just after the site had [totalled an overdue minute](../../decisions/retained-totals.md) for the hubs. Its open window was
answered from the records. Those then expired, and after a change of leader the window was 410 for good. The independent check of the promises found it.

**Cause.** A minute's file has the queries that were known when it was begun. Its records stay a few seconds longer, until a second node has the file, and served any query meanwhile.

**Fix.** For the hubs, a minute's records count as expired from the moment that the leader has its file. Such a query then gets 410 from the start, as it would a few seconds later.
If a query comes while the file is being made, the file is made again.

**Not done.** Making a finished file again would serve that query too. But the followers may have copied the first, and the seal that expires the records may be on its way.

**Cost.** Records that are well past their retention are refused to new queries some seconds sooner.

**Tests.** `RetainedTotalsTest.aQueryThatCameAfterAMinutesTotals…` and `aQueryThatComesWhileAMinuteIsTotalled…`.
