# After disk snapshots, a site booked records behind a final

Area: the hub.

**Found** by the simulator, and again by an independent test of restores.

**How it showed.** West was down while east made a window final. East stopped, the site's disks went back to snapshots, and west returned. The site booked a backlog of 50 records into that window,
with `late: 0`. No final counted them.

**Cause.** A snapshot looks like a power cut, and after a power cut one hub's word was enough. West had heard nothing of the lost history.

**Fix.** [Every start on disks that may be old](../../decisions/starts-on-old-disks.md) now needs both hubs. While one is away, the other tells [the log's witnesses](../../decisions/log-witnesses.md) of the start, and asks how far they have recorded the log.

- Every final rests on a quorum of them, so it asks until the rest are no quorum. It leaves out each witness whose own disks may be old, and so the site itself.
- A witness that knows of a start records no more of a history that lacks it. So the absent hub cannot make such a final later either.
- If their marks end by the log's own seal, the site takes all records. If two reach further, the log has gone back, and the site rejects the lines before that time.
  One witness alone may have a stolen key, so it can only have records put off.

| in place of the absent hub's word | verdict |
| --- | --- |
| Nothing | Built earlier. After a plain power cut the site saved no backlog, and two fault tests of `DataLossTest` failed |
| The voters' claims | They name only five sites that are behind, and reading them stops no later claim |
| The witnesses, once they have a seal of the new history | That seal makes part of the backlog late. We had taken this to rule out the witnesses |
| The witnesses, told of the start, and only putting records off | Built. One stray old record then held the seal until the other hub was back, and one of those tests still failed |
| **The same, and rejecting what two of them know to be lost** | Chosen. `DataLossTest` passes unchanged |

**Cost.** Where the witnesses cannot answer, a site that reboots while a hub is away puts off its backlog until that hub is back or removed. Its finals waited for the same before.
That is so in a cluster of one or two sites, and when too many witnesses are out of reach or have rebooted too. In return, a moved site no longer needs the second hub.
There is one new message, and new fields in the votes and in the log, all from format 9 on.

**Runs.** With three sites as real processes, ace37b75 booked the 50 records behind the final, and this build rejected them. After a plain reboot with only west, it took them, as late ones, at the first request.

**Tests.** `CopiedSiteTest.aHubThatWasAwayWhileTheLostHistoryWasWrittenCannotPassASnapshotAlone`, which was expected to fail, the three after it, and `VoterStateTest.aWitnessThatKnowsOfAStartRecordsNoMoreOfAHistoryWithoutIt`.
`aMovedSiteThatIsCutOffTakesNewRecordsAtOnceAndOldOnesOnceBothHubsHaveCheckedIt` now also cuts off a witness, since it is about the wait.
