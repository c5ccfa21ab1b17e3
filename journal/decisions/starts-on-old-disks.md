# One check for every start on disks that may be old

Area: ingest and the site's log.

## The bugs

| how it showed | found by | cause |
| --- | --- | --- |
| After a second restore, 50 records were booked into a window that was final | an independent test of the operator's procedures | A hub overwrote the lost seal with the restored log's lower one |
| The same, if the site reached only the hub that had heard less | the same | That hub said nothing, and after `accept-loss` the site took being followed for a pass |
| The same after a disk snapshot or `accept-data-loss`, or if the one hub in reach had been away | [the simulator](../bugs/0.1.0/restored-site-books-behind-final.md) | Only starts on known copies were checked, and by any one hub |
| A moved site made 63 of 71 records late | an independent test of intake | It went on sealing while it refused them |

## The rule

After any start at which the log may have gone back, the site puts off older records until the hubs have checked it.

- A hub stores how far a lost history had sealed, and says so at the first frame of every chain, [until both hubs have followed the new log](../bugs/0.3.0/emptied-hub-revives-loss.md).
- The site needs each hub's word: it either follows or names a seal. If one names a seal and the other only follows, the site takes its
  own start for the lost seal, since the other may be heard only through the first.
- From the first refusal until the check, the site counts as not serving. No timer ends that.

## What was weighed

| question | choice |
| --- | --- |
| Wait after a mere reboot? | Yes. A snapshot looks the same. [It was rejected before](../bugs/0.2.0/wrong-answers-at-hubs.md#a-restored-site-books-behind-a-final) only for availability |
| For both hubs then too? | No, for one. A power cut while one hub is down would otherwise stop the site's shippers until that hub is back, with every disk sound |
| Hold the seal for the whole wait? | Only once a batch is refused. A site with no backlog goes on completing its windows |
| Let the hub that heard less send the greatest long? | No. One hub nearly always lags a little, so every restore would reject the honest backlog of its downtime |
| Read the accepted loss from the fleet? | No. A hub's acknowledgement can come before that fleet is in the site's log |

## Cost

A site that loses power while it reaches no hub holds up each producer with an old batch first in line, until a hub is back. A site that is
moved, or goes on by `accept-data-loss`, does so until it has reached both. After `accept-data-loss`, lines from before the last seal are
rejected, not booked late. The new waits begin once folder format 9 is confirmed.

## Checks that were replaced

Three tests of `CopiedSiteTest` demanded the old behaviour: no wait after a reboot, none after `accept-data-loss`, and one hub for a copy. Their
successors demand the wait, and that it ends.

An outside script on a lost fork's totals posts an old record after `accept-data-loss`, with both hubs stopped, and waited for a receipt. No site can
tell stopped hubs from hubs that have made that window final. Its copy runs the hubs just for that batch, checks the same, and passes:

```diff
+        [site.launch(hub) for hub in HUBS]
         receipt = post([request(ts=start) for _ in range(7)])
+        stop(site, *HUBS)
```

## Both hubs after a reboot: built, and taken out

We later removed the exception for reboots. `CopiedSiteTest.aHubThatWasAwayWhileTheLostHistoryWasWrittenCannotPassASnapshotAlone` then passed, and so did the random runs. But two fault tests of
`DataLossTest` failed. After a plain power cut with one hub away, the producer has an old batch first in line. So it saved nothing, and the site
completed no window, until that hub was back.

A power cut and a hub's loss are both within the promises, and a snapshot of two disks is not. `SnapshotOrPowerCutTest` shows that the hub in
reach gets the same bytes after either, so no rule at that hub can serve both. Two other ways lost on paper:

| in place of the absent hub's word | why not |
| --- | --- |
| Book all old records late, at the start | Every such power cut would move its backlog into a later final |
| Ask [the witnesses](log-witnesses.md) | They exclude the lost history only once they have a seal of the new one, which makes part of the backlog late. One or two sites have none |

## What remains

The exception for reboots [is gone after all](../bugs/0.3.0/snapshot-books-behind-final.md). Snapshots that include memory leave no start to check, and
[cannot be mended](log-witnesses.md#why-memory-snapshots-cannot-be-mended).

**Tests.** `CopiedSiteTest`, and `DataLossTest.aRecordThatARestoredSiteTakesIsNotBookedIntoAFinalWindow`, which was expected to fail.

## The details in release 0.4

**Old records after a start on copies.** A site whose disks may be old may have lost its newest seals, and could book an old record into a window that is already
final. So **a batch with any `ts` from before such a start is 503 until both hubs have checked the log.** That takes a
few seconds while they are in reach. Newer records are saved meanwhile. From the first such 503 until the check, the site
seals nothing and no lease runs out, so the backlog is not late.

The disks may be old in three cases:

- One node finds that its folder is a copy, and another's is a copy or empty. A change of the files' owner or mode looks like a copy.
- `accept-data-loss` was used.
- Two or three machines have rebooted, so their disks may be snapshots.

There is no wait after processes were restarted, or after one node alone was restored. A site that has never reached a
hub waits only in the first case.

While one hub is away, the log's witnesses can say how far its finals reach, and that ends the wait too. It takes two
other sites of them, or three from six sites on, that have not rebooted since that hub left. If the site has only rebooted and lacks none of
their marks, finals go on too. Otherwise bring the hub
back, or remove it.

If the log has gone back, the site rejects lines from before the last lost seal, since finals may count them already. If
a hub cannot tell it that seal, it rejects all from before the start.
