# A new leader's first seconds

Area: a site's cube.

**The problem.** When a site's leader was killed under 10,000 queries, the stalest answer was 15.6 s old, and over 29 s in a flood. The promise is 15 s, and the aims were 8 and 12 s.
`bin/skycube failover` now measures it.

## Where the time went

One profile of a takeover, at 100,000 records a second on four cores that also ran the hubs and the load:

| seconds after the kill | |
| --- | --- |
| 0 to 1.1 | nothing: the followers rested until one of them stood for election |
| 1.1 to 2.6 | election and handshakes. Both followers totalled the open slices |
| 2.6 to 5.5 | loads, 2.4 CPU-s. A quarter of that opened files, and more planned each load twice |
| 4 to 10 | the first round, 4 CPU-s on the uplink's one thread. The listing of all domains came last |
| throughout | compiling, 40% of the node's CPU |

In a flood on the same cores the site never caught up: 97 s. There, a further second went to asking for each load whether the roll-up could serve it.

## The roofline

A batch that is saved just after a cut waits 5 s for the next, or 6 s if its view is slow or unwatched. If the leader dies during that round, add the part of the round that had
passed, up to 0.5 s. The election takes 1.1 to 1.4 s, and a handshake three round trips. That is 7 s before a new leader can send a byte. A warm round of 10,000 views takes 0.5 s, a listing's
50,000 names about as long, and the hub 0.3 s. So **the worst kill cannot be much under 8.5 s** while a new leader sends every window again.

## What changed

| change | what it gives by itself |
| --- | --- |
| `PaneSweep` plans up to 1,024 loads together, slice by slice | 500 views over ten panes take under 200 reads in place of 5,020. Loads of small views fell from 1.9 to 0.7 CPU-s in the profiles, for twice as many views. A directory cache that is too small no longer matters |
| The readers of a slice are gathered only when a repair needs them | It was 30% of the worst earlier profile. Not timed again |
| Large chunks are stored with their bounds | The bounds of three flooded slices take under 1 kB of reads. In `TakeoverTest`, a flooded window misses the 15 s without them |
| Large loads run smallest first, and a window that ended between two chains waits 0.4 s for its load, not for the open ones | Two known bugs' tests pass. Not timed |
| A follower wakes when its leader hangs up, and `StandbyFrames` loads during the election | The loads begin 0.2 to 2 s after the kill, where they began after 2.6 s |
| A follower rehearses twice | The first kill fell from 13.5 to 10.5 s, and in a flood from 15.0 to 11.6 s, in one run each. It costs each follower 12 s of a core or two, once |
| Watched views go first in the first round, and their leftovers need no credit | In a trace the listing had waited 3 s for the acknowledgements of small views. Not timed by itself |
| A round that has worked for 3 s takes a new cut, and late rounds begin with the stalest view | 400 views at a starved leader: from 17.3 s to under 15, in `SlowFeedTest`. Neither sufficed without the other |

**A first cut is never behind the old leader's.** A standby's windows stand at a cut from before the election, and the hub takes a new chain's totals for the truth.
So no frame is built until a cut has reached the position that the log had at the chain's start, and a view says nothing until it has been refreshed there. A standby from before an accepted loss is dropped.

**The panes keep their version.** Bounds are a further row in the directory, under an id that no view has. An earlier release ignores it, and a pane without it is surveyed as before, as are the open slices.

## What it gained

**Neither aim is met. The 15 s now held in all twelve kills, and the last release missed them in all six flooded ones.**

```
bin/skycube failover --kills 2 --follow 100 --audit 50+20 --settle 50 [--flood] [--project ../beba6a27]
```

Three runs on a quiet machine, at 200,000 records a second. The four clusters ran side by side, not in turn, each with its hubs and load on eight cores, which were swapped between runs. Both kills are at the worst
phase. A time limit ended the audits, so **these runs' values were not checked**; smaller runs and the simulator checked them.

| | beba6a27 | e52d7e51 |
| --- | ---: | ---: |
| stalest answer, calm, s | 13.5 to 14.7 | 11.3 to 12.7 |
| in a flood | 15.6 to 16.6 | 12.9 to 14.4 |
| slowest receipt, s | 1.5 to 1.7 | **2.3 to 2.9** |
| site CPU-s per million records over the whole run, calm; flooded | 9.4 to 10.4; 11.8 to 13.0 | **13.2 to 14.4; 15.8 to 18.1** |

The last two rows are worse. The likely causes are that loading ahead competes with the election on shared cores, and that rehearsals, at a new process each time, fill much of so short a run. Neither was isolated, and e52d7e51 has
the round's other changes too. The stalest answer was nearly always the listing of all domains, 4 to 6 s after the chain began. Trace that next, on quiet cores.

## What was not built

| option | why not |
| --- | --- |
| Go on with the old chain, and send only what came after the hub's position | It is the only way well under the roofline, and would save bytes. The hub would have to say what it holds of each view, and what was withheld would still have to be loaded |
| A follower that always totals and keeps its windows | 1,800 ns a record, for ever |
| Caps first for small views too | A hub holds a wide answer for up to 13.5 s, so caps keep the 15 s but never reach 8 |
| A shorter hold at the hub | It is what makes a slow takeover 12.5 to 13.5 s. [Shorter holds broke the promise of narrow bounds](../bugs/0.1.0/long-hold.md) |
| A lower priority for the cube's threads | On starved cores the uplink's thread got a tenth of the node's CPU. The JVM sets priorities only with a flag that is meant for root. Untried |

## What went wrong

- We expected the loads to be most of it. Once they were cheap, a cold takeover was hardly quicker: compiling and the uplink's thread were the rest.
- Loading ahead competes with the election on shared cores. One traced kill had a split vote, during a collection, and took 2.3 s to elect.
- The first scenarios of `TakeoverTest` passed without the cure. They struck in the first minute, whose window no query answers.

## A question computes only its own panes

A one-time question over minutes without panes used to compute every standing view on the way: 20.4 s under 400 queries, against 0.57 s in a trial patch. Its demand is now marked, and
its repair takes along only the views that are being read. Backfill still shares one scan. This code was tested by counting scans, and not timed.

## The details in release 0.4

**A new chain.** A new leader begins a new chain, and reports the open windows from their beginning, the watched views first. It has been loading
them since the last leader hung up (`StandbyFrames`), reading each pane once for all views (`PaneSweep`). The hub keeps the old chain's totals
as lower bounds, and shows the greater of old and new, never their sum ([why](facts.md)). Sites also begin
new chains for a hub that has restarted, [a few sites at a time](hub-returns.md).
