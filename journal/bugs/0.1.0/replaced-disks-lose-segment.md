# A node on an empty disk said 200 without one file of records

Area: ingest and the site's log.

**How it showed.** With syncs of 75 ms, three disks were replaced in turn by the runbook. Each node skipped the same file, which was then on no
disk: an export broke off after 7,798 of 19,800 records. The independent check of the site's log found it.

**The cause.** Adopting a checkpoint marks the lacking files as suspect some 100 ms before the store gets the new index. Meanwhile the mender
found a file "not in the index", synced the folder, and cleared it.

**The fix.** A verdict counts only while the index under which the suspect was listed is in force, and none is in force between the adoption
and the load. Two neighbours were mended with it:

- The newest file is suspect at each start, but had no marker, so it was forgotten if newer files followed before a restart. Every suspect now
  gets its marker before a checkpoint is written.
- A folder that is a copy was trusted by the lengths of its files. Now every file is verified before the node is healthy.

**The cost.** A node on a copy reads all its records once before it serves or votes; not measured. No format changed.

**The tests.** In `SegmentStoreTest`: `theIndexFromBeforeAnAdoptedCheckpointClearsNoFileThatTheNewOneNames`,
`aVerdictThatWasBegunBeforeACheckpointWasAdoptedDoesNotCountAfterIt` and `aDamagedNewestFileStaysSuspectThoughNewerOnesFollowBeforeARestart`.
And `BadDiskTest.aNodeOnACopyIsNotHealthyUntilItHasVerifiedEveryFile`.
