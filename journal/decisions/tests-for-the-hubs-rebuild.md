# Tests for the faults that a rebuilt hub could bring

Area: tests and the lab.

## The problem

Random seeds had at most seven sites and one thread, and measured no work. So they could not see a loop over sites times
waiting windows, a race, an answer shown before its sync, or a merge that goes wrong only in a large fleet. The first of
these was real: one absent site wore out both hubs, and the whole suite passed.

## Counting work

| measure | why not, or why |
| --- | --- |
| CPU time | It changes with the machine's load. |
| Bytes that the thread allocates, as the year's run uses | A loop over an array allocates nothing, and the compiler removes other allocations at a time of its choosing. |
| Counters in accessors | A rebuild replaces the accessors. |
| **Calls and loop rounds, counted by a class loader** | No code can forget it. It takes 100 lines on the JDK's class-file API. |

Only the last was built. It does not see inside the JDK, so `List.copyOf` of all windows is free, unless a lambda then gets them.

The first figures were of no use. The simulator gave a hub a turn after every message, so four times the sites took 7.1 times
the steps, and the number of turns varied by a quarter between stretches. A real hub takes all waiting messages in one turn. With one turn
every 50 ms (`pollAtFixedRate`), ten virtual seconds take:

| sites | queries | | steps | longest turn |
| ---: | ---: | --- | ---: | ---: |
| 25 | 12 | | 4.3 M | 0.37 M |
| 100 | 12 | | 16.3 M | 1.75 M |
| 5 | 16 | | 1.3 M | 0.15 M |
| 5 | 64 | | 3.8 M | 0.58 M |
| 5 | 256 | | 13.4 M | 3.11 M |
| 100 | 12 | a site away for 30 s; 108 windows on the heap | 15.9 M | 1.90 M |
| 100 | 12 | away for 120 s; 324 windows | 17.5 M | 1.81 M |

So work is linear in sites and in queries. Before parking, each waiting window cost about 730 steps a second.

**A wrong guess.** I took a waiting window to be visited in all 20 rounds of a second, and allowed it 1,500 steps. The planted
loop below passed, at 1,394, since a window is visited only 1.7 times a second. The limit is now 1,000.

## Seeds of 100 sites

The first took 243 s. `FleetJudge` counted a quorum, in time quadratic in the sites, for every site of every answer. It now does so
only on its timer of 100 ms, which can only excuse less. A seed then took 48 s, spread over hubs, uplinks and judges, and with the fixed rate 16 to 49 s. CI has two.

## Real threads

On real time, the judges' time limits would fail on a busy machine, and on free-running virtual time they would fail always. So the
clock stays virtual, and waits for any task that is 20 to 40 ms old. Tasks then overlap the hub's turns and each other. The
simulation's thread serves as each hub's own: a further thread in lockstep with it would overlap nothing. `LinkLoop` and RocksDB are not in it.

A crash finds an early answer only if it strikes in the gap, and the simulator's turns have no gaps. `SyncedDiskJudge` instead recovers from the
synced part of the disk whenever an answer is first read, and readers look just before every sync.

## The reference ledger

A copy of the ledger would be 5,000 lines that need the hub's internal types, and would stop compiling in the rebuild. It would also agree with the ledger's own
mistakes. `ReferenceLedger` and its judge take about 300 lines, and read only the sites' reports and the finals. They tap the sites' encoders, so they cover the codec too.
Sixteen seeds compare 58,000 values. The price is that it passes over percentiles, averages and floods' tails, which a copy would have covered. The oracle of raw
records checks those, and it is the stronger check in general: with honest sites, the reference finds nothing that the oracle misses. It adds that
it tells a hub's fault from a site's, and that it needs no records.

## Planted bugs

| bug | patch | result |
| --- | --- | --- |
| sites times waiting windows | `hub.sites().active().forEach(site -> site.name().length())` in `AnswerScheduler.visit` | `HubWorkTest`: 1,394 steps a second for each window, against 731. The report names the lambda. |
| the same, once windows were parked | a loop over the sites for each parked window, in `BacklogScheduler.visit` | `HubWorkTest.workStaysLevelWhileASiteIsAway`: 9% more steps, where 5% are allowed. The report names the lambda. |
| a race | `AtomicWrite.accept` without `synchronized` | `RealThreadsTest`: a `CorruptException` on recovering the disk at 10 s, in the one run made |
| shown before its sync | all syncs of a turn are made at its end | `RealThreadsTest`: `ANSWERS_ARE_SYNCED_FIRST`; a permanent test. The same scenario on one thread keeps every promise. |
| a wrong merge | `all.stream().limit(Long.SIZE)` in `MergedTotals.fillFromKept` | `LargeFleetTest`, seed 3: `EXACT_IS_THE_TRUTH` at 3.4 s. Seed 2 misses it. |
| a block added twice | `Bug.A_BLOCK_IS_APPLIED_TWICE` | The reference catches it alone; a permanent test. The old seeds catch it too. |
| a message that 0.3.0 cannot read | one more varint in a frame, at writer and reader | `RollingUpgradeTest`: "waited 120 s in vain for east to have a final of errors while upgrading". The hubs log "Hanging up on" a site. |

The old seeds were not run on the loop, the race and the merge. The first changes no answer, the second needs two threads, and the third 65 sites.
