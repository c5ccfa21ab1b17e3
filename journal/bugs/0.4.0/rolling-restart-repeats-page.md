# A quick rolling restart repeated a page

Area: alerts.

**Found by** [an independent test of alerts](../0.3.0/finals-that-no-hub-judged.md), and a known issue since.

**How it showed.** An incident came and went while east was down. West was stopped within 10 s of east's getting that window, and east paged for it again.

**Cause.** East could only guess from the time that had passed whether west had judged the window.

**Fix.** From format 10 on, each hub tells the other every second which windows of each rule it has judged (`JudgedWindows`). It counts a window only once every Alertmanager has taken the rule's pages.
A hub neither pages for such a window from its own absence, nor takes it back when the other hub goes. The report is ready when a session begins, so it arrives before the returning hub serves.

| option | verdict |
| --- | --- |
| Report only how far the finals are judged | No window is final while a site is away, and in a large fleet one always is. So the report also says how far the windows are judged without the missing sites, and names those. A window to which one of them adds is not covered |
| Report each judged window | It grows with an outage's length, for each rule |
| Report always | 10,000 rules with short windows would send about 40 kB a second. Only windows that began before the other hub's return are reported, so the messages cease |
| Send a last report at SIGTERM | A hub has no orderly stop, and would need one for this alone. It gains at most a second, and a hub that stops just before it judges a window looks the same |

**Cost.** About 20 bytes for each rule when the hubs meet, and again for each window that passes until the other hub serves.

**What remains.** A hub that stops between its page and its next report has that page repeated. While a site is missing, a window counts only if its answer is exact. For one that is not, the earlier guess of 10 s still decides.

**Tests.** `UnjudgedFinalsTest.aRollingRestartRepeatsNoPageThoughTheSecondHubStopsWithinSeconds` and `aQuickRollingRestartRepeatsNoPageWhileASiteStaysAway`, three cases in `AlertingTest`, and one in `PeerHubTest` for the format.
