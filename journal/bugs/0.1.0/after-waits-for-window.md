# `after` is 503 for over 15 s if a large window must cross again (open)

Area: floods and overload.

**How it shows.** A reader has seen a listing at one hub, and passes its revision to the other, which has lost its disk or missed frames. The promise is an answer
within 15 s while the sites' links have room. With the hubs apart and an idle link of 1 Mbit/s, a listing of 75,000 random names was 503 for 78 s. With the hubs
together it was answered in time. It was a limit noted in [missed-frames](../../decisions/missed-frames.md), and we made this test to hold it against the promise.

**Cause.** Each row that the reader has seen must stay listed, so the hub needs every one of those names. A link has room if it carries the *new* groups
with ease, but a window gathers them for up to a day. They must come from the site while the hubs are apart, and otherwise [from the other hub](large-sheet-not-copied.md),
whose link carries about 35 MB in 15 s at 20 Mbit/s.

**Why it stays.** After a lost disk no fix is possible: the names are not at that hub, and no link can bring them in time. To answer without them would regress, which
is worse than waiting. A hub that kept its disk lacks only the frames that it missed, but the site cannot tell which groups those held; [missed-frames](../../decisions/missed-frames.md) has the options.

**Test.** `AfterALargeWindowTest.afterIsAnsweredWithinFifteenSecondsWhileTheHubsAreApart`, expected to fail.
