# When a site comes back

Area: the hub.

## The problem

One run cut a site off for 30 minutes under 400 queries, and showed three things that shorter outages had hidden.

1. Both hubs fell silent for over 4 s at the moment of the return, and every site hung up and dialled again.
2. One row in a hundred of the degraded top lists was 17% wide or more.
3. 487 answers came more than 15 s late. All that we looked at were from the run's first second, not from the return.

We used a cut of ten minutes, at 20,000 records a second and site, to look for the causes. With the project's own tools that is
`bin/skycube bench --sites 3 --rate 20000 --queries 400 --seconds 720 --fault s0:cut@20+600`; the figures below are
from an outside harness with like traffic, one run each.

## The silence

A profile of the hub's thread in the 7 s around the return had 27% of its samples in `Board.load`, all of them called by `Chaser`.
Before asking a site for a window, `Chaser` looked whether its seal had not just come. That read the window's board from disk,
for every window that was owed: 8,000 here, and 25,000 after half an hour.

| way out | |
| --- | --- |
| stop at the 12 windows of a plan that are asked for at a time | still 3,000 boards, and the largest ones |
| read them on other threads | as much work, for an answer that is nearly always no |
| **look only at boards in memory** | a seal that has just come is there; built |

`Board.load` is gone from that part of the profile. In the simulator, with 200 windows owed, the hubs' threads made 344 reads
by themselves, and `HubCapacityTest` now allows 50. If a board does leave memory before its seal has been evaluated, the
site sends that window twice.

## The wide rows, and a wrong guess

`Holding` keeps a wide answer back for the sites' replies, until some batch has gone uncovered for 12.5 s. We guessed that
the wide rows were in the windows of the backlog: their batches are minutes old, so nothing was held. The simulator
agreed that those were shown wide. A window that lacks only sites that were out of reach now gets 12.5 s from its first
blurred evaluation, since the 15 s do not bind a backlog.

That was a real fault, but the figure did not move: 17% before, 18% after. So we printed each wide answer, which we should
have done first. They were of two kinds.

- **The windows that were open when the site was cut off,** for as long as it was away. It cannot answer for a newcomer,
  so nothing can be done. They were 3 to 11% wide.
- **The windows that were open when it returned,** up to 33% wide for a moment. The site's last report was minutes old, so the
  answer before counted as stale already. Its age is now counted from the return.

The independent check found a relative of the second. A new leader sends its open windows again, a listing of 60,000 paths takes
several frames, and the hub showed the pieces as a degraded answer on a link that had room. An answer that was exact
is now held like a wide one while a chain is new. At other times it is not: at a flood's onset, that would make every listing
12 s stale for nothing. `ThreeFailuresTest` has a case for each of the three, and each fails without its change.

Counting the age from the return was at first done for listings too, and `DegradationsTest` caught that. A site on 5 kB/s
is heard so seldom that it "returns", and no reply will make its listing narrow. The answer that named a flood's victim was
held for nothing. Only rankings get that time now.

With these changes the half-hour run was repeated on a new seed, on 12 cores of its own. No link was dropped at the return, no answer
was late, and the backlog was final in 56 s, for 117 before. The widest hundredth of the rows is still 7.5% wide.

## The late start

That run had shared its cores with others. The same start, with 240,000 records a second arriving at 11 new processes:

| cores for all of them, and the load | slowest coverage, s |
| ---: | ---: |
| 9 | 9.1 |
| 5, with a profiler attached | 18.2 |
| 5 | 12.9 |

We had meant to rehearse the uplink before a node serves, as we do the parser. But in the first 12 s on five cores, the
processes used 51 of the 60 CPU-seconds that there were. The compilers had nearly half of that, and the large site's uplink 0.8.
No one part is slow, so we built nothing. A cache of classes and profiles made ahead of time is what would help.
