# A small question goes ahead of the backlog

Area: the link.

**The problem.** On a flooded and squeezed link, 100 log lines took 69 s, and one line 7 s. A question's rest was a top-up like any other. Top-ups get only the room between rounds of refreshes, and a flood's urgent parts took that again and again.

**The decision.** Each frame first gives up to half of its room to one-time questions that have at most 250 kB left, the smallest first. They wait neither for a round's end nor for the hubs' pace.

In the simulator, with one site flooded by 600 new names a second, 300 lines took:

| link | span | before | after |
| ---: | --- | ---: | ---: |
| 8 kB/s | open | 40.4 s | 7.5 s |
| 8 kB/s | sealed | 9.5 s | 8.2 s |
| 25 kB/s | open | 11.8 s | 5.2 s |
| 25 kB/s | sealed | 3.1 s | 2.4 s |

The lines are about 18 kB by arithmetic, which takes 4.5 s at half of 8 kB/s, and a new view waits up to 2 s for its first round. Other commits lay between the two runs. The run of 69 s, on real processes, was not repeated.

**Not chosen.** The whole frame would halve the wait, but a dashboard that keeps asking could then stop the refreshes. With half, a round takes at most twice as long.

**Test.** `QuestionsAheadOfBacklogTest`.
