# Going back a release could have dropped a site's log

Area: ingest and the site's log.

**How it showed.** It did not: the independent check of the runbook found it by reading. A checkpoint of a newer version counts as
damage. Other fixes have changed the checkpoint, so the release before would have dropped it at all three nodes.

**Fix.** The folder's label now has format 5. A folder of format 4 is read, and labelled anew before anything else is written.
The older release then refuses it, and changes nothing.

**Cost.** A node cannot go back to the older release on its folder.

**Test.** `DataFolderTest.aFolderOfAnEarlierReleaseIsTakenAndThenLabelledSoThatThatReleaseRefusesIt`.
