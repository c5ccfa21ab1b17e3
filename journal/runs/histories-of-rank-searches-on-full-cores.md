# Recorded histories of rank searches, early evaluation and shared counts

Area: tests and the lab.

An independent tester recorded what clients sent and got, and checked it against the promises. **No answer was wrong, and none regressed. But both histories fail, and finals by rank were hardly reached.**
Eleven nodes, the clients and builds shared three cores of a busy machine. A hub's thread got as little as 6% of a core, and its turns took up to 10 s. Each figure is of one run.

## What was checked

Bounds and `unlisted` hold the truth. Exact answers and finals equal a recount from the receipts, and finals are equal at both hubs. The four rules against regress hold across kills, and across hubs with `after`.
Coverage, late counts, order and pages are right. Streams skip no final. Exports lose and double nothing. Every window becomes final at last.

A copy of the outside recorder got [the mended rule on marks](checks-after-the-known-losses.md), continuous and descending percentiles, and null measures. Its domains had ties, only nulls, nulls at one site, 0 and 2^40 - 1, and levels that jump.
The queries were a p99, five percentiles of one column, a sliding p99 with a filtered median, and a p95 with a rule on its view. Random ones came and went on the same views. The rule's answers were checked, but not its alerts.
The second history added six listings that differ in a FILTER's constant, and windows of about 60 to 3,000 groups.

| run | faults | result |
| --- | --- | --- |
| 4409bb35, seed 9101 | Two leaders and two hubs killed, a site cut off twice and then written off | 16,832 answers, 7.2 million bounded values and 51,420 pairs of reads were right. So were 121 final windows, none of a lone percentile listing. It was paused for two minutes by hand, and stopped before its last reads |
| c04d8098, seed 9103 | Three leaders killed, each hub alone and both at once, a site cut off in mid-window, a write-off | 14,043 answers, 7.6 million bounded values and 53,835 pairs were right. So were 497 final windows, among them most of the six listings'. **380 of 1,390 were not final 150 s after the traffic,** counting each hub |
| `power-cuts --targets hubs --seed 9102`, 4409bb35 | Six power cuts and a kill | It reported no regress. The tester's own time limit ended it before it compared the answers with the receipts |

Both histories also missed the time limits, and had exact answers that lacked `final` with no excuse in the manual, for up to 45 s and 8 s. Those were not traced.

## Hubs outbid each other for ever

The write-offs took four minutes and two, and a hub makes no final during a vote. A hub took over the other's ballot after a fixed 4 s. A slower ballot was outbid, and so was the one that outbid it.
`SlowBallotsTest` shows it in the simulator: with round trips of 3 s or more, a write-off was not decided in 240 s. The wait now doubles each time a hub is outbid, up to 64 s.
With round trips of 3, 4 and 6 s, the write-off then takes 24, 28 and 60 s. Ballots of over a minute can still displace each other.

- **Wrong guess:** that pausing simulated hubs and sites in a rhythm would show it. Those votes ended.
- The fix has not run on real processes, so the cause there is inferred.

## Most percentile windows never became final

In the second history, 25 of 27 windows of the p99 were not final at the end. One final had over 256 groups, and was right. The other two lone listings had no such final.
The sites with round trips of 30 and 80 ms caught up. The one with 300 ms kept a backlog of 1.6 MB for two minutes after the traffic, and sent about 25 kB a minute. It took its unshaped link for 8 to 17 kB/s.
It was traced later to [a low estimate that kept itself low](../bugs/0.3.0/pauses-pass-for-a-thin-link.md), and that entry has two more histories. To repeat one, apply [this diff](histories-of-rank-searches-on-full-cores.diff) to a copy of the recorder, and run `SET=six run PROJECT --scenario light --seed 9103` on six quiet cores, for about 12 minutes.

## Second reading of two changed tests

- `FleetVotesTest` (84831c93) waits 10 s after it kills a hub, so that the sites have noticed. Its checks are unchanged, and it is as strict.
- `RestoredHubsTest` is as strict after 84dcebc0. The commit before had dropped the removal from its set-up, which that one brought back. Its check is unchanged. It no longer covers a hub that ran on for 20 s after the other died. This change was read, and not run.
