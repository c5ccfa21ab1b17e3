# A node on a disk without a free byte could not vouch for a peer

Area: ingest and the site's log.

**How it showed.** One node was started on a disk that another program had filled. A second was rebooted, and so had to hear from both others.
The first never answered, and the site saved nothing with two sound disks. The independent check of the sites' views found it.

**The cause.** A node answers for its log only while Ratis runs, and starting that takes a few small writes.

**The fix.** Each node keeps a file of one megabyte, `spare-room`. When a write fails on a full disk it deletes the file and starts the log
again, stepped aside. It makes the file anew at the first checkpoint with room.

**The cost.** A megabyte of disk. Older releases ignore the file.

**The test.** `FullDiskTest.aNodeThatStartsWithoutAFreeByteStillVouchesForAPeerThatHasRebooted`.

**What remains.** A program that takes each byte as it is freed takes that megabyte too. The node then answers once a little room is made.
To answer without Ratis would not help: the node must record its peer's start, and bind that record to its folder by a write.
