# A window that was 410 came back as an empty answer

Area: expiry and clocks.

**How it showed.** A hub showed one site's part of a window, and then 410, since another site had expired it. After a plain
restart it answered 200 with no sites and no rows, until the sites had said so again. Once it did that with no restart. The
independent checks of the promises and of the open leads each found it.

**Cause.** Each query remembered only the newest window that it had given up, and only in memory. That also missed a window
which a reader had opened before the hub's own walk through the old ones reached it.

**Fix.** `WindowExpiry` is now the one place where a hub calls a window expired. The verdict is stored for that window and
query, beside the finals, and synced before any reader hears of it. It expires as the final would have. It does not bind a
later query with the same plan, which may do without the site after a write-off.

**Cost.** One key for each such window, one sync in a sweep that gives any up, and one more look-up in the store for a read. Not
measured. A window that the previous version gave up is asked for once more.

**Tests.** `ExpiredWindowsTest.aWindowThatWasGivenUpStaysSoAfterARestart` and
`aWindowThatIsPastTheRetentionOfFinalsStaysSoAfterARestart`.

**Tried first.** Storing the newest such window with the query's progress. An older one may still be open, or have a final from
the roll-up, so one number cannot say which are over.
