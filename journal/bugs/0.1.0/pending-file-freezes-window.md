# A file at a node out of reach froze an open window until its end

Area: expiry and clocks.

**How it would show.** A new leader lacks a file of retained totals that an open, long window needs, and the node that may have
it is out of reach. The site then reports nothing more of that window until it is sealed, even if that node is back a minute
later. An independent reading of the code found it.

**Cause.** `Windows` let the series begin after such a window, as it does after one that has expired, and never tried again.

**Fix.** Every 30 s, `PendingWindowProbe` loads that window on trial and throws the result away. Once it no longer waits for a file, the view's
series are followed anew.

**What failed.** The first fix followed them anew every 30 s without asking. All the view's open windows then started over each time, for
as long as the file was out of reach. A review of this journal listed that as a bug.

**Test.** `WindowAskHandlerTest.anOpenWindowWhoseTotalsAreAtANodeOutOfReachIsLoadedAgainLater`.
