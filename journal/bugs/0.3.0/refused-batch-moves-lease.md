# A batch that got 400 moved the lease

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** A producer mended a batch that had no good line, and sent it again. Of its 20 records 17 were late.

**Cause.** The log renews a lease with any receipt, also that of a batch without records.

**Fix.** The node takes the renewal off a batch that has only bad lines. In the log itself, the same rule would have made nodes of two
releases seal differently. A producer that gives such lines up renews its lease with a `PUT`.

**Test.** `ResentBatchTest.aBatchWithoutAGoodLineLeavesTheLeaseWhereItIsUntilItIsMended`.
