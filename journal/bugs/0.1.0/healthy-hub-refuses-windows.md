# A healthy hub refused windows

Area: the hub.

**How it showed.** For up to 8 s after a restarted hub's `/health` had turned 200, reads of open windows hung, and some were 503.
The check of recorded histories found it.

**Cause.** `/health` waited for a frame of each site, but `AnswerGate` also keeps a window back until the sites have reported that very
window. And once one reader had waited 5 s, all of that window's readers were refused, also one that had just come.

**Fix.** The wait for reports is one state of the hub. It ends when no open window waits for a site that is in reach, or for the other
hub's word on a final, and after 8 s at the latest. `/health` is 503 until then, and afterwards no window is kept back for a report.
Reads are taken meanwhile, and each waits its own 5 s. `/health` no longer waits for the hub's thread.

**Cost.** A hub is healthy later by the time that the sites take to report: a round trip or two, and 8 s at most. A site that is away
adds nothing. Every open window is evaluated once after a start, whether it is read or not. Not measured.

**Tests.** `ReturningHubTest.onceItIsHealthyItKeepsNoWindowBackThoughASiteIsSlowToReport` and the two after it.
