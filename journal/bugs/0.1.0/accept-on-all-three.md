# Accepting a loss gave up records that were still being copied

Area: ingest and the site's log.

**How it showed.** A site went back to one backup and two empty folders, and the operator created `accept-data-loss` on all three, as the runbook
says. The first file gave the site a leader. On the other two the file then meant "give up all suspect segments", so both said 200 without a
record. One restart of the source ended their copying for good, and after one replaced disk the backup's records were on no node. The
independent check of the runbook found it.

**The cause.** The file gave up every suspect, also one that a peer had and that was merely not copied yet, and nothing tried it again.

**The fix.** The mender first copies all that it can. It gives up only what every peer has answered that it lacks, and nothing if a peer that
ran within the last 30 s is silent. What it gave up stays in `skycube_site_suspect_segments`, and is tried again every five minutes. A node that
has not joined takes the file for the peer that it waits for, as its `/health` says.

By reading, a file that was created before the start was obeyed before any peer had been heard, so two old nodes could go on without a running
third. A node now first listens for up to 10 s (`BadDiskTest.aNodeWhoseLossWasAcceptedBeforeItsStartFirstListensForItsPeers`).

**The cost.** If a node has only just died, the operator may have to create the file a second time. The log says so. No format changed.

**The tests.** In `SegmentStoreTest`: `anAcceptedLossGivesUpOnlyWhatNoPeerHasAndEvenThatIsCopiedOnceOneDoes` and
`anAcceptedLossGivesUpNothingWhileAPeerThatMayHaveItIsSilent`.
