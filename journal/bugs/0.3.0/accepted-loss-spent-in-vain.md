# `accept-data-loss` did not free a site with a truncated file

Area: ingest and the site's log.

**Found** by an independent test of restores. Release 0.2.0 has it too.

**How it showed.** A site was restored from one backup with a truncated file of records, and two empty folders. The operator created `accept-data-loss` on all three nodes,
again and again. The site stayed 503, and logged "Giving up no segment".

**Cause.** The operator's word held for one turn of `SegmentRepairer`, which gives up nothing if a peer fails to answer. The same word made both peers restart their Raft
servers, which closes their connections at just that moment. Only those two named the file in `/health`, where it could not help.

**Fix.** The word holds for the segments that were suspect then, until each is copied or given up. It never covers a later suspect. A node that waits for segments names the file.
A timer would only have made the race rarer. There is no cost.

**Test.** `SegmentStoreTest.anAcceptedLossHoldsUntilThatPeerHasAnswered`.
