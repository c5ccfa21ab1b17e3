# After three full disks, the last node kept its expired files

Area: ingest and the site's log.

**How it showed.** All three disks were full, and the operator shortened the retention. Two nodes freed their room. The third stayed 503 for over 12 minutes,
until it was restarted. The independent check of the operator's documents found it.

**Cause.** An expired file leaves the index at once, and the disk at the next checkpoint. Once two nodes had room, the third stepped aside, and so wrote no
checkpoint. A node that has stepped aside deleted only the expired files that were still in its index.

**Fix.** It also deletes those that its index has dropped. **Cost.** None.

**Test.** `SegmentStoreTest.aFullNodeDeletesTheFilesThatExpiredAfterItsLastCheckpoint`.
