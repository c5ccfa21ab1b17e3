# A polling client waited in the hold that followed a long one

Area: clients and tests.

**Found by** the simulator's seed 316, on [a build whose loads were slowed](reports-wait-for-loads.md). It has not been seen on real processes.

**How it showed.** A client that polled a query with a `refresh` of 1 s had an answer that lacked a batch of 15.4 s before.

**Cause.** The bounds stayed wide, so the hub held each answer until the last was 13.5 s old. The client asked just after one hold had ended. By then the next had begun, and its request waited 2 s in that.

**Fix.** No request waits for a held answer while the answer before the shown one is within 2 s of its limit.

**Cost.** For those 2 s, a client gets the shown answer, where it might have got a newer one.

**Test.** `OpenAnswerTest.aReaderWhoHasJustMissedTheEndOfALongHoldDoesNotWaitInTheNext`.
