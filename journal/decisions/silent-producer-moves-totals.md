# A silent producer moved totals between finals

Area: ingest and the site's log.

**The problem.** With the shippers down for three minutes, true 5-minute totals of 3.92 and 3.90 GB became "exact" finals of 2.67 and 5.15. The site waited 15 s for a
named producer, sealed, and booked the backlog late. It could not wait longer, because it could not tell an idle producer from a dead one.

## The rule

A producer with a lease says how far it has sent. `Leases` is part of the log's state, and `LogState` cuts every seal back to the earliest lease. So the promise does not
depend on what the leader knew when it proposed the seal. These choices were made on paper.

| question | chosen | rejected |
| --- | --- | --- |
| After the wait | the lease holds nothing until it is within the wait again, and finals are marked | each window waits its own 15 minutes. That saves more lines of a 20-minute outage, but one dead server delays every final for good |
| Whose clock measures the wait | spans of service in the log, from a note each second | the leader's own timer, which a new leader restarts; the time of day, which an outage of the site uses up |
| Old requests | ordered by the producer's sequence numbers, which it already stores | by the time that they carry, which a wrong clock or a first start turns back; a second counter |
| The mark | finals: fixed by the seal, and sent with the window's status. Open answers: one count in each frame | a count in each open window's status, which would resend thousands of them at each change |

A producer with a lease bypasses `SealPolicy`'s guesses. We had hoped to delete those, but each still protects a producer without a lease, to which the contract makes the same
promise as before. Treating every named producer as leased would let one with a slow clock delay all finals. For the known issue of small batches, such a producer now only has
to advance for 5 minutes after a failure.

## What a hold costs

One site at 200,000 records/s under 400 queries, all followed at both hubs, with heaps of 2 GB at the site and 6 GB at the hubs. The leader is killed 770 s into the hold.

```
bin/skycube bench --sites 1 --queries 400 --seconds 1020 --audit 780+180 --settle 300 --fault s0:hold@60+900 --fault s0:kill@830+30
```

The flood adds `--fault s0:flood@60+900`. Each column is one run. **The machine's 32 cores had a load of 70 to 170 during the kills,** and the first two runs had a low priority. So bytes and
memory count, and times are upper limits.

| | leases alone | with 1 to 4 below | with all, in a flood |
| --- | ---: | ---: | ---: |
| kB on the link for each minute of the run | 319 | 444 | 3,872 |
| stalest answer before the kill, s | not read | 10.9 | 13.6 |
| stalest answer of the run, s | 328 | 21.3 | 47.5 |
| p99 of freshness, s | 289 | 8.3 | 12.7 |
| from the hold's end to its finals, s | 196 | 58 | 389 |
| seconds of records that the new leader scanned | 8,020 | 20 | 20 |
| most spill seen at a leader, GB | 0 | 0.3 | 7.6 |
| most resident at a hub, GB | 1.4 | 1.5 | 4.7 |

Before the kill the second run sent 363 kB a minute. A trial without a hold sends 347, so a hold costs the link next to nothing until a new chain sends its windows again.
The first run sent less because it reported nothing for minutes. No node ran out of memory. The second run's audit found no wrong answer, and 1,081 batches that were over 15 s
stale after the kill. The flood's found none wrong and 3,034 stale. The first was not audited. Followers total the records themselves in a hold, about 0.3 cores each. A hub went from 0.22 to 0.41 cores.

On four cores of its own, at 7c643987 and without the flood, the same command kept every promise. Answers were 6.5 s stale at p99 and 13.9 s at worst, the finals came 14 s after the hold's end,
the link carried 426 kB a minute, and the largest node took 2.7 GB. The flood was not repeated.

The open slices' totals grow by about 30 MB a minute, and outgrew their 128 MB in the fourth. The cube then gave up the newest slices, and a new leader scanned those once for each view. The changes, which were not measured one by one:

1. `HeldSliceBudget` spills the oldest layers. If the disk has no room, it gives up the old slices first.
2. A new chain follows a series' present windows first, and the old ones once those are ready.
3. A restarted node's views are ready after its newest 12 slices. A load of older ones waits for the one scan that serves all views.
4. The end of a hold keeps the outboxes. A leap of over 10 minutes used to drop them, and all was sent again.
5. A follower codes the slices that have passed, and not all at once when it takes over.
6. The old windows of a flood keep only bounds once they take more than the heap's size. Without that, the leader's spill grew by 1.3 GB a minute, in a run that we stopped after three. With it, it stayed between 3 and 7.6 GB.

**A wrong turn.** At first a new chain left out the old windows whose slices had been given up. The simulator's seeds 6 and 10 showed them stale, and a healthy site as missing. They are now
loaded on one thread of their own, and left to the hubs if the hold ends first.

## What remains

- **That answers stay within 15 s when the leader changes during a hold is not shown at full rate.** Both runs missed it, on a machine that was overloaded. It holds in the simulator, where work takes no time.
  The second column predates change 5. In a flood, top lists were also wide for moments after the kill, and once before it.
- A hub evaluates every held window again at each report, and walks them all in each sweep. That made the trials of a hold too slow to finish: two were stopped after 15 minutes.
- Open answers once looked 77 s stale under `lateness: 70s`. We found no cause, and no hold has shown it. Nor did a later run of real nodes with that setting:
  six kinds of query were followed at both hubs for three minutes, through the death of the leader and of a hub, and the stalest answer was 6.2 s old.

## The leader's death, once more

Three runs of one flooded site at 50,000 records/s under 400 queries. Its nodes, both hubs and the load shared four cores of their own, on a busy machine.

| | flooded before the kill for | stalest answer |
| --- | ---: | ---: |
| with a hold | 260 s | 16.2 s |
| with a hold, and each load logged | 225 s | 13.5 s |
| the same flood without a hold, logged likewise | 225 s | 13.1 s |

We had guessed that small views' held windows get in the way of large views' present ones. They do not: over 1,000 of them loaded within a second. With or without
the hold, the new leader takes about 6 s to load the flood's present windows, which have 10 million groups. Those loads run in turn, so windows of 12,501 groups waited 4 s too.

That stays [a known issue](../../docs/known-issues.md). Another order would help only the lighter windows, and the flood's own have the same promise. They need a faster load, or
followers that keep them ready. The run at the full rate, with the cores that the manual asks for, was not made.

**Tests.** `LeasesTest` in `site` and in the simulator, `SilentProducerTest`, `HeldSealTest`, `WindowsTest` and `SealPolicyTest`. `simulate --leases` passed seeds 1 to 80.
