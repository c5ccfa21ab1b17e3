# Accepting a loss made windows 410 that began after the restore

**Found** by an independent test of restores. Release 0.2 has it too.

**How it showed.** A restored site was refused, and went on saving. One hub rebooted, and the loss was accepted. All windows up to that reboot were 410.

**Cause.** The restored site has forgotten its votes. If the other voters in reach are no quorum, all that had ended at a hub's last reboot counts as claimed.

**Fix.** For the restored site, that assumed claim ends at its start on the old disks. The lost history had ended by then, and no hub makes a final from the new one until both have followed it.
The limit is dropped if the hub had heard a later seal, since the restored clocks were then slow.

Windows from before the restore can still be 410, as [the manual](../docs/fleet.md#finals-that-only-one-hub-has) says.

**Test.** `WindowsSparedByAWriteOffTest.anAcceptedLossSparesTheWindowsThatEndedAfterTheRestore`.
