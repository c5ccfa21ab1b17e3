# After a full disk, two sound nodes saved nothing

Area: ingest and the site's log.

**How it showed.** A full node stepped aside, and deleted a record file that expired. A second node died, and the first was restarted with room.
Both running nodes stayed 503 until the third returned. The independent check of the site's log found it.

**The cause.** The node's checkpoint still named the file, so it became suspect, and no peer had it any more. A node with suspects does not vote,
and only a leader could have moved its index past the file.

**The fix.** The mender asks nothing of a file that ends before a peer's oldest kept record. That expiry is committed, and the node applies it
before it serves.

**The cost.** None. No format changed.

**The test.** `SegmentStoreTest.aNodeThatDeletedExpiredFilesWhileItWasFullDoesNotWaitForThemAfterARestart`.

**What would be wrong.** A trial excused the newest file too. But entries that the node has yet to apply may add records to that file which have
not expired, and it would then be healthy without the file's beginning.
