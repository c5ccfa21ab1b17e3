# A rollback in a drain rejected the backlog, and left no mark

Area: ingest and the site's log.

## The producers' backlog was rejected

**Found** by an independent test of the operator's tools, `rollback-in-drain-rejects-backlog`. A drained site went back to snapshots from within the drain. After `accept-loss` it rejected 280 of the 1,080 records that producers had kept.

**Cause.** A log that has gone back rejects records from before the last lost seal, since finals may count them. A drained site goes on sealing, but has saved nothing.

**Fix.** The log keeps when its drain began. If the last lost seal lies in the drain, it rejects only records from before that start, and none if it had sealed that far itself. The hubs still refuse the site until the loss is accepted, since its positions have gone back.

**Cost.** Six bytes or so in a checkpoint, from format 11 on.

**Test.** `DrainTest.theBacklogOfADrainIsSavedAfterARollback`.

## Nothing said which finals lack records

**Found** by reading the fault model. A drained site on disks from before its drain saves records until it hears a hub, and finals of that time call it drained.

No fix keeps those records in the finals. The site holds the same bytes as one that was never drained and is cut off, which must save. To the hubs it looks like one that is switched off.
A mark in the finals themselves would change answers that must never change.

**Fix.** The version that accepts the loss keeps the drained time that had passed. Both hubs show it as `drained_finals_may_lack_records`, and warn of it for a day. The span is an upper limit: the hubs cannot tell whether the site saved anything.

**Test.** `DrainTest.aSiteOnFoldersFromBeforeTheDrain…`.
