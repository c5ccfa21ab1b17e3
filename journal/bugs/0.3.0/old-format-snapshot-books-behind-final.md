# A snapshot from before the release was confirmed booked records behind a final

Area: clients and tests.

**Found** by an independent test of the upgrade.

**How it showed.** After `confirm-release`, a site's disks went back to snapshots from before it. A backlog of 50 records got a receipt for a window that was final.

**Cause.** The log [puts off old records](../../decisions/starts-on-old-disks.md) after a reboot only once its fleet has format 9, since nodes of two releases must apply an entry alike. The restored log had format 8.

**Fix.** While the log has format 8, the leader refuses such a batch before it reaches the log, and holds the seal. That ends when the log gets a fleet with format 9, or when a hub follows the log and has shared its whole catalog.

Waiting for both hubs lost: under format 8 no witness can shorten that wait, so a power cut with one hub away would stop the site's shippers.

**Cost.** Before the confirmation, a site that has lost power puts off its backlog until it reaches a hub that hears the other hub or every site. An unconfirmed cluster still trusts that one hub.

**Test.** `OldFormatRestoreGuardTest`. The tester's script has the rest.
