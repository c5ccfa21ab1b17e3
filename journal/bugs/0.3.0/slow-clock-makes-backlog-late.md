# The seal leapt over a backlog when the time was known again

Area: expiry and clocks.

Found by an independent check of recorded requests under faults.

**How it showed.** One node was away, and another's clock was an hour behind. Batches got 503, as documented. When the third node returned,
the producer's backlog was booked late.

**Cause.** Of two clocks the site goes by the earlier, so its seal stood still. The third clock moved the site's time by an hour at once. The
quorum had never gone, so nothing held the seal.

**Fix.** When the time stops being in doubt, the seal is held for 25 s, as after the return of a quorum. To hold it all through the doubt
would let one clock that is ahead stop the finals of a site that saves everything.

**Test.** `SealPolicyTest.theSealDoesNotLeapWithAClockThatWasFarBehind`.
