# A candidate confirmed an entry of the leader that it had just voted out

Area: ingest and the site's log.

**How it showed.** No node stopped and no disk failed. The leader was cut off for a few seconds, and both followers stood for election.
Its link to one healed just before the other asked for that one's vote. The node voted, and then appended and confirmed the old leader's
entry. The batch was gone. Twice the late append deleted committed entries of the new term. The independent check of receipts found it.

**The cause.** Ratis checks a request's term under its lock, lets go, and appends later. A candidate waits in between for its own
poll for votes to end, for up to two seconds.

**The fix.** In `ConfirmationGuard` the check, the append and the sync are one step, which no vote or other append can enter. If the
node's term has risen all the same, it confirms nothing.

**The cost.** A vote may wait those two seconds. Otherwise that of [the same fix](receipt-after-vote.md).

**The test.** `ConfirmationGuardTest.aCandidateThatHearsItsOldLeaderDoesNotBothConfirmAnEntryAndVoteForALogWithoutIt`.

**What was not enough.** To drop a confirmation of an old term saves the receipt, but does not prevent the deletion.
