# A hub on a backup removed the hub that had its finals

Area: the hub.

**How it showed.** One hub was put back to a backup on a rebooted machine, while the other was stopped and a site was lost. It warned that
finals were not yet copied, but let the other be removed without `--lost`. After the site's write-off, a final of 100 became 0. The
second independent check of the fixes found it.

**Cause.** The removal waited only if the hub *knew* its disk to be old. After a reboot it cannot know.

**Fix.** The removal waits whenever the status warns: while the hub lacks the final of a window that had ended when it started without
its hint. So the special case is gone. After a mere reboot the sites fill that gap within seconds, and the removal goes ahead.

**Cost.** After a reboot with both the other hub and a site lost, the removal needs `--lost`. The status says so. No format changes.

**Tests.** `LostHubDisksTest.aHubOnABackupDoesNotRemoveTheOtherAfterARebootEither`, and for the ordinary case
`aHubThatHasOnlyRebootedRemovesTheOtherOnceTheSitesHaveFilledItsGap`.
