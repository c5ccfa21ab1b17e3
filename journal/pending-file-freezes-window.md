# A file at a node out of reach froze an open window until its end

**How it would show.** A new leader lacks a file of retained totals that an open, long window needs, and the node that may have
it is out of reach. The site then reports nothing more of that window until it is sealed, even if that node is back a minute
later. An independent reading of the code found it.

**Cause.** `Windows` let the series begin after such a window, as it does after one that has expired, and never tried again.

**Fix.** After 30 s it follows the view's series anew.

**Cost.** While the file stays out of reach, the view's open windows start over every 30 s. Not measured.

**Test.** `WindowsTest.anOpenWindowWhoseTotalsAreAtANodeOutOfReachIsLoadedAgainLater`.
