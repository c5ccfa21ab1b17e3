# A node that refused records made a quiet producer's records late

Area: ingest and the site's log.

**How it showed.** A follower had stepped aside for a hung disk, and replied 503. A named producer retried there for 8 s, and then went to the next
node. All 400 of its records were booked late. The independent check of the promises found it.

**Cause.** Seals [ran 11 s behind](quiet-producer-made-late.md) only while a node was out of reach. One that answered its peers counted as sound.

**Fix.** Each node tells the others whether it serves, and seals run behind while any does not.

**Cost.** Finals come 11 s later while a node is 503, as when it catches up. The nodes' status has one more byte, which the release before ignores.

**Test.** `StalledDiskTest.aQuietProducerMaySpendSecondsOnANodeThatHasLongRefusedRecords`.
