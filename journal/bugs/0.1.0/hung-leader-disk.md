# A leader whose disk hung stopped the site

Area: ingest and the site's log.

**How it showed.** The leader's syncs stopped returning for a minute. No node gave a receipt, although two were sound, and all three said 200.
Afterwards 2,680 of 3,390 punctual records were booked late. The independent check of the site's log found it.

**The cause.** Ratis commits only what the leader has synced itself, and its heartbeats go on. The seals saw two reachable peers and held nothing.

**The fix.** A thread that touches no file watches the synced index. If that stands still for 5 s with entries waiting, the node steps aside
and says 503, and the other two elect a leader. Ratis's queue of writes is now larger than all that is admitted, since a full one would hold
the lock that the watch needs.

The independent check of the promises then showed late records without a full stop: under syncs of 3 s at the leader, or stalls at both followers.
So while an entry has waited 2 s to be committed, the seals count the quorum as gone.

The independent attack on this fix found that `/metrics` still hung with the file system. Its two figures of the disk's room are now left out if
they take over 2 s (`DiskMetricsTest`). A scrape can still wait for a lock whose holder is writing to that disk.

**The cost.** A sync of over 5 s costs an election, and a commit of over 2 s holds final answers for 15 s or more. No format changed.

**The tests.** In `StalledDiskTest`: `twoSoundNodesGoOnSavingWhileTheLeadersDiskHangs` and `aLeaderWhoseSyncsTakeSecondsMakesNoRecordLate`.
