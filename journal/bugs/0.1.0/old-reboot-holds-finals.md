# An emptied hub waited for a check that was long done

Area: the hub.

**How it showed.** A site's machines had once rebooted, and both hubs had checked its log. Later one hub died and the other lost its disk.
That one made no final with the site from the reboot on, until the dead hub was removed. It was a lead from the review of
[the wait](snapshot-finals-differ.md), and the simulator reproduced it. [Remembering every reboot](elections-end-the-wait.md) would have made it last for good.

**Cause.** Only the hubs' disks knew that the check was done.

**Fix.** Once every hub of the fleet has acknowledged a frame from after the reboot, the site notes that in its log, and says so at the
start of each chain. The note names the epoch, so it goes back with a restored log and never covers a later restore.

**Cost.** One log entry for each reboot of a whole site, and an optional field in it and in the checkpoint. The earlier format is still read.

**Test.** `DataLossTest.anEmptiedHubDoesNotWaitOverARebootThatBothHubsHaveChecked`.
