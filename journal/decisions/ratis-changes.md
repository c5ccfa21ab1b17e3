# What the site's log adds to Ratis

Area: ingest and the site's log.

These rules stood in the manual's page on [the site's log](../../docs/site-log.md). Only somebody who changes
`skycube.site.log`, or the version of Ratis, needs them.

## What a receipt rests on

A receipt is safe if the leader has synced the entry, which Ratis sees to, and the follower that confirmed it kept to all three
parts of this rule. `AppendAcknowledgementGuard` enforces it on every request of another node, whatever Ratis does.

1. **One step.** From the check of a request's term until its entries are synced, the node grants no vote and takes no other
   entries. It confirms only what is synced, whether the request is new or repeated.
2. **Kept.** All that the next start needs in order to keep those entries is stored before the reply: the name of their file, the
   term, and the mark in the [hint](../../docs/site-log.md#what-health-says-while-it-is-503).
3. **Usable.** No commit rests on a node that could not serve without the leader. While it lacks a record file, or has not verified
   one that is suspect, it takes only entries that the other two have committed.

So a site saves only while two of its nodes have all their record files.

## Epochs

Each leader first commits a command that begins an *epoch* with a random id, and nothing else of its term counts until
then. The first epoch's id is the log's id. An epoch and a position therefore name one prefix of one log, even if
positions were lost and given out again. The replicated state keeps 1,000 epochs (`LogHistory`). It marks the first epoch
after an accepted loss, and the first after a start on copied folders. When it is full, it drops the oldest unmarked one.

## Hints and incarnations

A hint counts only once a peer has confirmed it. A node that starts without one begins a new *incarnation*, which both
others record before it takes part. Either of them can then tell a hint that was left on an earlier folder or machine.
Every Raft message names the incarnations at both its ends, so of two processes that run as one node only one takes part.

## A folder of another log

Before a node takes part, it compares its log's id and epochs with those of its peers.

| the folder holds | the node |
| --- | --- |
| nothing, or an earlier state of the site's log | catches up. So does a fork that ends before the oldest unmarked epoch that the log remembers |
| another log: a namesake's from another cluster, or one from before all three folders were emptied | exits with 2, as soon as one peer runs on another log or both hold the same other one. Its records are untouched. |
| a fork of the site's log: it has entries whose loss was accepted, by `accept-data-loss` or by `skycube accept-loss` | drops those entries and the totals made from them, says so in its log, and catches up |
| a fork whose loss nobody has accepted, as when the site was started on old copies | keeps the entries and waits. `/health` says how to go back to this log, and how to give it up |
| entries beyond its checkpoint, and a peer has applied an epoch that is not among them | drops those entries, and catches up. So another log or fork whose checkpoint is damaged is overwritten like an old copy. A node that has no epoch in common with the checkpoint that it adopts drops all its totals too, and copies or makes them anew |

Of two forks, the one that has a leader goes on, or else the one whose newest epoch began later. The other is never dropped unasked.

## Entries that cannot be read

A checkpoint is written after 32 MB of log or 20 s, and when an epoch begins, so a restart replays no more than about that. A start checks the
Raft log, the checkpoint, the newest segment and the length of the others; on a folder that is a copy, all segments. After that every read checks its checksums,
and all segments are read once a day, at 16 MB/s.

No node skips an entry, since it may hold records with receipts. So the leader reads all of a forwarded command, every column
included, before it proposes it, and refuses what it cannot read. A node that still cannot read an entry stops, and asks for the
leader's release. A checkpoint that has the right checksum but cannot be read counts as damaged.

## What is changed in Ratis 3.3.0

| left alone, Ratis would | instead | the test that fails without it |
| --- | --- | --- |
| let a node with an old disk elect a leader that lacks committed entries | `RollbackGuard` | `theSiteWaitsForTheOnlyNodeThatStillHasARecord` |
| confirm entries that it has not synced, or those of a leader that it has voted out | `AppendAcknowledgementGuard` | `AppendAcknowledgementGuardTest` |
| go on in a term that it has failed to store | `RaftFolder` | `entriesOfATermThatRatisFailedToStoreOutliveARestart` |
| go on leading on a disk that hangs or crawls | `SlowDiskDetector` | `twoSoundNodesGoOnSavingWhileTheLeadersDiskHangs` |
| elect nobody if a needed vote takes over 2 s to store | `SlowVoteTimeoutPolicy`, `ElectionTimeouts` | `twoNodesSaveRecordsWhileTheSyncsOfOneTakeSeconds` |
| take up to 4 s to notice a leader whose process has ended | `LeaderHangUpWatch` | `LeaderHangUpWatchTest` |
| stay a silent candidate after failing to store its term | `ElectionWatch` | `theOnlyNodeThatCanLeadStandsAgainAfterItFailedToStoreItsTerm` |
| lead in a later term than the one that it won | `ElectionWatch`: the node stops | none can arrange that race; `ElectionWatchTest` |
| spend more on gRPC than on the log, and wait for ever for a connection as it closes | `Transport` and `FollowerAppender`, over the blocking TLS sockets of the `LogPort` | `thePortClosesThoughHandshakesAreJustEnding` |
| deal with any process that has a member's name | `IncarnationHeader` | `ofTwoProcessesThatRunAsOneNodeOnlyOneTakesPart` |
| never count the vote of an empty node, even after an accepted loss | `Transport` | `theLostNodeThatReturnsAfterAnAcceptedLossAdoptsTheSitesLog` |
| keep, and replay, an ever longer log | checkpoints by bytes | `aCubeOfTwiceTheHeapSurvivesARestartAndReachesAnEmptyDisk` |
| push whole snapshots through the heap | the follower pulls files | the same |
| refuse to start on a torn entry | `RaftFolder` | `powerLossThatTearsTheTailOnAllThreeLosesNothing` |
| or, told to read on, forget the entries after a flipped bit | `RollbackGuard` | `aFlippedBitInTheLogIsNotTakenForItsEnd` |
| close itself after a pause of 60 s | a setting | `aLeaderThatWasPausedForOverAMinuteGivesWayAndLaterFollows` |
| close itself on an error, and leave the process running | `RaftSupervisor` | `aFailureWhileApplyingStopsTheNode` |
| never go back beyond what a follower once acknowledged | `FollowerAppender` | `aFollowerRolledBackToAnEntryThatWasNeverCommittedCatchesUp` |
| not sync the folder after making a file | `RaftFolder` | `aNewLogFileIsNamedDurablyBeforeAnyEntryInItIsSynced` |

Several cures override protected methods of Ratis, so run these tests, and a long `RandomFaultsTest` and `RandomDiskFaultsTest`, before changing
its version.
