# A percentile's window was neither final nor 410

Area: expiry and clocks.

**How it showed.** A percentile query was added with a `since` at the very edge of `retention.records`. Its first window stayed
complete, with bounds, for good, and the site kept totals for it until the query was deleted. The independent check of the open
leads found it, in two tries of thirteen.

**Cause.** A hub tells the sites what it needs up to 2 s after its first ask. So the totals loaded, and then the records
expired. `Windows` ignored the split that failed for that, and the hub asked for ever.

**Fix.** A split that finds its values expired sends `Gone`, as a load does. The window is then 410, unless the other hub has
its final. This relies on [expiry being the last word](expiry-overtakes-load.md).

**Cost.** None known.

**Test.** `WindowsTest.aWindowWhoseRecordsExpireBetweenItsLoadAndItsSplitIsGone`.
