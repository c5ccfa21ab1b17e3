# A paused node made a quiet producer's records late

Area: ingest and the site's log.

**How it showed.** A follower had been paused for 20 s. A named producer that had had nothing to send for a while sent a punctual batch to it,
and to the next node 9 s later. All 100 records were booked late, against the promise. The independent check of the site's log found it.

**The cause.** The hold for a lost node ended after 15 s although the node was still away, and a silent producer is forgotten after as long.

**The fix.** While a node is away, and for 11 s after it is back, seals run 11 s behind the clock. A producer may spend 10 s on that node.

**The cost.** Final answers come 11 s later for as long as a site has a node away or full. No format changed.

**The test.** `SealPolicyTest.aQuietProducerMaySpendTenSecondsOnANodeThatIsLongAwayOrHasJustReturned`. The test of the 15 s hold had pinned the
bug in its last line, by asking that the seals catch up with the clock while the node is still away. It now asks for the exact seal 11 s behind.
