# A hub's old folder passed for current

Area: the hub.

**How it showed.** A hub was moved to another folder, ran there, and was later started on the old one by mistake, out of
everyone's reach. It was healthy, listed a deleted query and lacked an acknowledged one. The independent check of operators'
procedures found it.

**Cause.** The hint of a hub's last write was named by the folder's path, so the old folder's hint still fitted it.

**Fix.** The hint is named by the hub and its cluster. A hub that opens a store which the hint does not describe deletes the hint,
since it may write there before it has caught up. A hint cannot know of a run on another machine, so the runbook says to delete the
old folder.

**Cost.** The first start of this version finds no hint, and needs another node. So does a start on the right folder after one on
an old copy.

**Test.** `RocksStoreTest.aFolderIsNoLongerKnownToBeCurrentOnceItsHubHasRunOnAnother`.
