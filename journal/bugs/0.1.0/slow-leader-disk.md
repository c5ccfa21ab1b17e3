# A leader on a slow disk kept the lead, and refused most batches

Area: ingest and the site's log.

**How it showed.** Each sync of the leader took 4 s. Most requests got 503, although two sound nodes could have served. The independent check of the promises found it.

**Cause.** A node [stepped aside](hung-leader-disk.md) only for a sync of over 5 s. But a commit can take two syncs, and a batch waits only 5 s.

**Fix.** `DiskWatch` has a leader step aside for 5 s when three syncs in a row take over 2 s. It does so only if both followers serve and say that their
own disks are quicker, so that disks which are all slow cause no elections.

**Cost.** An election, which holds the site's finals for half a minute. With one follower down, a slow leader stays. One more byte in the nodes' status; earlier releases can run beside it.

**What it made worse.** If the new leader then dies, the slow node's votes come after each election has ended, and the site saves nothing. That was always so with a slow follower.
A slow leader used to stay, and gave 20 receipts in 90 s. The independent check of this fix found it. That was [mended later](slow-vote.md).

**Tests.** `StalledDiskTest.aLeaderWhoseSyncsTakeSecondsLetsASoundNodeLead`, `DiskWatchTest`.
