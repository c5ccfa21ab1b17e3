# After a burst, a site gave no receipts until its cube had caught up

Area: ingest and the site's log.

**How it showed.** A burst of 640,000 records came to a site with 60 costly views, on three cores. All receipts then stopped for 25 to 153 s. Beyond two minutes,
punctual producers' records were booked late. The independent check of freshness found it.

**Cause.** Our [fix for a node's first minute](first-minute.md) had the log's thread total every batch that had waited a second, however long that took.
Before it, such a burst had simply waited in memory. [Holding the seal meanwhile](slow-receipts-make-late.md) treated only the symptom.

**Fix.** Only bytes bound the cube's `Inbox` again, so the log goes on. Instead `ReceiptPacer` delays the replies of a leader whose cube is over a second behind,
each until 3 s after its batch came at most. It delays none once the cube is 15 s behind, since the answers are then late anyway.

A full inbox still holds up the log, so the seals must still wait for the producers. Three gaps in that are closed. Nothing is sealed past a batch that is committed
and not yet applied, whose producer may be new. A new leader's 25 s last until what came in them is applied. And a producer keeps its hold however far it has been put
behind, as long as it gets further.

**Result.** In the same burst the slowest receipt took 3.1 s instead of 24.7, and 3.8 s with the leader killed. With twice the burst and a heap of 384 MB the inbox filled,
and it took 13.9 s. No record was late. Answers were stale for 56 s instead of 90, which is still the known issue of overload.
One site of 110,000 records a second under 400 queries, on two crowded cores, was as fresh as before: 9.9 s at worst, against 10.6.

**Cost.** A producer with large batches is slowed less than it was, so under lasting overload answers may be later. Finals wait for as long as an overloaded site holds a producer up.

**Tests.** `BusyCubeTest.aLongStopOfTheCubeDoesNotHoldUpTheLogWhileThereIsRoom`, `ReceiptPacerTest`, and
`SealPolicyTest.aProducerThatSlowReceiptsPutMinutesBehindStillHoldsTheSeal` with the two after it. `ReceiptPacerTest` takes over from a test that wanted the log's thread to do the totalling.
It is less strict: it does not check that a cut's seal is within 15 s, which no longer holds for a producer that does not wait for its receipts. Only the runs above cover the way from the cube to the pacer.

**What remains.** The independent attempt to break this fix killed the leader after a burst, with five nodes on two cores. Receipts then took 0.4 to 0.9 s without being delayed on purpose.
A producer that sent only half a second of records in each batch never gained on the clock, lost its hold, and had late records in both of two runs. The earlier version has the
same rule, and had none in its one run, with quicker receipts. Such a producer looks like one that is too slow by itself, which must not hold the finals for ever. No fix was tried.
