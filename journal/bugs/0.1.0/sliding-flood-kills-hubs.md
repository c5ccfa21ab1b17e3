# A sliding window multiplied a small flood

Area: floods and overload.

**How it showed.** A top 100 by path over 5 minutes, sliding by 5 s, and 5,000 new paths a second at one site. Hubs of 1 GB
died of `OutOfMemoryError` after about 40 s. The independent check of the sites' views found it.

**Cause.** All paths tied, so the hub asked for all, and each went into 60 boards. The limit was for each board, and none
reached it. Then all 60 doubled in one commit, while `Slab` judged the heap by the last collection.

**Fix.** `BoardBudget` also limits the bytes of all open boards together, to half of the heap. Beyond that, those above an
equal share are full. `Slab` also looks at what old and large objects take now.

**Cost.** Listings that take more than half of the heap together are degraded until they are final, even without a flood.

**Test.** `BoardBudgetTest.overlappingWindowsAreFullOnceTheyTakeTooManyBytesTogetherAndASmallViewIsNot`.
