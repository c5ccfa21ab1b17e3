# A restore of one folder was not noticed

Area: the hub.

**How it showed.** A site was restored as its documents advise: one folder from a backup, and the other two emptied. With the hubs away
in turn, one gave a final of 0 without the mark where the other had given 100. The independent check of the runbook found it.

**Cause.** A leadership was marked as begun on copies only if two nodes had copies. An emptied folder did not count.

**Fix.** Any folder that is not the node's original counts, provided that the leader's has been in use, so that the site is not new.

**Cost.** As in [snapshot-finals-differ.md](snapshot-finals-differ.md): that site's finals wait until both hubs have checked its log.

**Test.** `CopiedFoldersTest.theLogSaysSoAfterOneFolderWasRestoredAndTheOthersEmptied`.
