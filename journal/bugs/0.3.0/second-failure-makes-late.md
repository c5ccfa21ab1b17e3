# A second failure of one second made a record late

Area: the shipper and formats.

Found by an independent check of recorded requests under faults.

**How it showed.** One follower hung, and the other's disk was full for a second. A producer that tried a node every 9.5 s met the full one, the
hung one and then the leader. Its record was late.

**Cause.** [The hold for two failures](../0.1.0/two-failures-make-late.md) expected the producer to meet them in their order, and so ended after 15 s. It
also began only when a follower stopped serving, which one with a full disk does not do while the third node is away.

**Fix.** It lasts 22 s, and any moment in which the site saves nothing begins it, if a follower was away already.

**Cost.** After two failures, finals run 22 s behind for 7 s longer.

**Test.** `SealPolicyTest.aProducerThatIsRefusedForAMomentMayThenSpendTenSecondsOnANodeThatIsLongAway`.
