# Many open windows killed a site's nodes and stopped both hubs

Area: floods and overload.

**Found by** an independent test of overload, with `many-sliding-queries-kill-site`, `silent-producer-fills-site-heap` and `many-sliding-queries-stop-hubs`.

**How it showed.** With heaps of 512 MB, 1,500 queries of one customer's last hour killed each leader in turn, and again after a restart. With 256 MB, one silent producer under 2,000 queries by 5 s did the same.
Near 2,900 of the sliding queries, both hubs only collected garbage, and a `DELETE` got 503.

**Cause.** The budgets counted the groups in windows, and not the windows. A hub that was catching up refused every request but the status.

**Fix.** Sites and hubs [count their open windows](../../decisions/open-window-budgets.md). A hub refuses a query that does not fit, and both degrade the costliest queries of a catalog that is too large already. A deletion no longer waits for a hub to catch up.

**Cost.** A hub of 512 MB takes 728 queries of 60 slides. A site that has given up windows is missing from them until their seal, and what it had sent of them crosses again. A site within its budget sends what it did before.
A stream of a query that opens late gets only the oldest open window, the finals, and the windows that somebody reads.

**Tests.** `SiteWindowPoolTest` and `SlidingWindowLimitTest`.
