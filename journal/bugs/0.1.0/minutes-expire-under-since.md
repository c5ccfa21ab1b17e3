# The roll-up expired under a window that waited for it

Area: expiry and clocks.

**How it showed.** A top list's `since` lay beyond the records, so one site served it from its roll-up. The window waited for
another site, which was cut off. The minute passed `retention.minutes` meanwhile, and when the other site returned the window
went from 200 to 410 for good. It was a known gap, and the independent check of the site's cube reproduced it.

**Cause.** `Horizon` held records and retained totals for what the hubs need, but not minutes and hours.

**Fix.** Minutes and hours stay from the hubs' needed time on, like everything else.

**Cost.** In an absence that outlasts `retention.minutes` the roll-up goes on growing: 16 GB a day at 200,000 records/s, by the
figures of [the cube](../../../docs/cube.md). No format changes. While a site's nodes run different versions in such an absence, an older
node deletes its copy of those minutes, and copies them back once it is upgraded.

**Test.** `ExpiredTimeTest.theRollUpOutlastsItsRetentionForAsLongAsAHubNeedsIt`.

**Tried first.** Holding the roll-up only while the need lies before the retained totals. But a query that is added during an
absence is not in the totals that were retained before it came, and rests on the roll-up there too.
