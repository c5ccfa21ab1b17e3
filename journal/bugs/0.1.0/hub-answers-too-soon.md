# A hub answered before it knew

Area: the hub.

**How it showed.** After a plain restart, answers were up to 105 s stale with no site missing, and windows that had begun were 503
"has not begun here". After a pause of 30 s, a dead site was not named for 15 s more. After a lost disk, 11 of 13 finals showed as
open and empty. The independent check of the hub and the check of recorded histories found these.

**Cause.** A hub served once each site had sent any frame. But a site first sends the frames that it kept, which can be minutes
old, and their clocks also set the hub's time back. A pause was taken off each site's silence. And a window was shown before the
other hub was asked for its final.

**Fix.** A frame says how long the site kept it, and only one that was built since the hub woke counts as news. A pause of over
5 s is treated as a start: the hub drops its connections, forgets what it had shown, and catches up. A site's part from before that
frame's position counts as missing. `AnswerGate` keeps a window's open answer from readers, streams and scrapes until the other hub
has denied having its final, and for up to 8 s while a site that is in reach has yet to report it. No rule compares two clocks.

**Cost.** Version 15 of the link protocol, and a byte a frame. After a pause a hub is 503 for a round trip and a frame, or for 8 s
if a node is away. A turn of over 5 s on an overloaded hub counts as a pause. Speed was not measured.

**Test.** `ReturningHubTest`.

**Failed at first.** Readers were refused after 1 s, which the check of recorded histories flagged at a healthy hub. They now wait 5 s.

**Not taken.** A trial refused only reads, and left streams and stale frames as they were. Naming every site as missing until
its first new report would have named one that was heard seconds before a quick restart; `HubMembershipTest` caught that.
