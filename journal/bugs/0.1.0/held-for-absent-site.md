# A top list was held for replies that could not come

Area: the hub.

**How it showed.** One site was cut off while it withheld small groups of a top list. The healthy site's batches then showed
in that list up to 12.5 s after they did in a plain count: 3 revisions in 50 s, against 50. The independent check of the hub
found it.

**Cause.** An answer with wide bounds is held for the sites' replies until freshness runs out. Nothing asked whether the site
whose cap made it wide could reply.

**Fix.** While a site that withholds groups of the window is out of reach, the answer is held for 2 s at most. Narrow bounds are
not promised then.

**Cost.** Replies of the other sites that take over 2 s now come after a wider answer, and not in its place.

**Test.** `NoWaitingTest.aTopListIsNotHeldForTheRepliesOfASiteThatIsOutOfReach`: 13.4 s without the fix.

**Left.** With all sites in reach, and in the 15 s before a silent one counts as missing, a wide answer is still held for up to
13.5 s. There narrow bounds come before the 2 s.
