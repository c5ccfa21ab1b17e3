# A passing read error could cost the only copy of a roll-up file

Area: ingest and the site's log.

**How it showed.** By reading, in the independent check of the promises. We then showed it in a test.

**Cause.** A node sets a durable file aside until its next start if it fails to read it, as when it has run out of descriptors. It then told the other nodes that
it had no copy. If theirs were lost too, they gave the span up, and its windows were 410.

**Fix.** A node that is asked for such a file tries to read it again. The asker checks what it gets, as ever.

**What remains.** While the error lasts the node still says that it has no copy. Otherwise a file that is unreadable for good would keep the others at 503 for good.

**Test.** `RollUpCopiesTest.theOnlyCopyIsGivenToTheOthersOnceAnErrorInReadingItHasPassed`.
