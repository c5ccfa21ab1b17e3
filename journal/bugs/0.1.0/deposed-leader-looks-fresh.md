# A deposed leader's reports passed for current

Area: floods and overload.

**How it showed.** A partition left a site's leader with one hub, and its followers with the other. The first hub's answers lacked a batch of 16.1 s before, and named no
site as missing. The independent check of the promises found it.

**Cause.** A frame says [when its cut was last current](stale-site-not-named.md), and went by this node's own log. A leader that has lost its followers steps down
only after some seconds. Its successor may give receipts before that.

**Fix.** A follower that has answered lets nobody be elected for a second. Beyond that second, the time since the last answer of any follower is added to the cut's age.

**Cost.** While both followers take over a second to answer, the site is named as missing that much sooner. No format changes.

**Test.** `CutAgeTest`.
