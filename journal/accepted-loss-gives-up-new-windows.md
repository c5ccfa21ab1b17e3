# Accepting a loss made windows 410 that began after the restore

**Found** by an independent test of restores. Release 0.2 has it too.

**How it showed.** A restored site was refused, and went on saving. One hub rebooted, and the loss was accepted. All windows up to that reboot were 410.

**Cause.** The restored site has forgotten its votes. If the other voters in reach are no quorum, all that had ended at a hub's last reboot counts as claimed.

**A fix that was undone.** The assumed claim ended at the restored site's start, unless the hub had heard a later seal. The tester's script passed.
But a review found two histories in which the other hub has a later final, and then loses its disk: the restored machines' clocks are slow, or the old machines still run.
That window would be made anew with other rows. The time at which this hub first refused the site would cover only the first. A 410 is the lesser harm.

What could still be tried is to have `accept-loss` wait for a quorum of sound voters, where the fleet has one. That does nothing for one or two sites.

**Test.** `WindowsSparedByAWriteOffTest.anAcceptedLossSparesTheWindowsThatEndedAfterTheRestore` is expected to fail.
