# The pauses of starved nodes passed for a thin link, and finals stalled

Area: floods and overload.

**How it showed.** On full cores, [25 of 27 windows of a p99 never became final](../../runs/histories-of-rank-searches-on-full-cores.md). A site with a free link and a round trip of 300 ms took it for 8 to 17 kB/s,
and sent 25 kB a minute. No answer was wrong. That history was run again with a line in the log for each acknowledgement, and all three sites' estimates fell from 2 MB/s, two of them to the floor of 4 kB/s.

## Causes

| cause | in the trace | fix |
| --- | --- | --- |
| A frame that was relayed and then sent directly was credited with the first copy's wait at the hub. The moment at which a frame left after a long turn was guessed too late | Crossings of -1,322 and -549 ms. The round trip became 1 ms, so every frame of the distant site seemed to queue. That is why only it stalled | Such a frame counts as a round trip at least |
| An overdue frame lowered the estimate, which came back only if the hub's own wait explained all but 200 ms | From 4 MB/s to 4 kB/s, for a hub that kept a frame for 6 s | It comes back within a likely pause. The time for which the acknowledgement lay unread is taken out too |
| Starved ends have pauses that they cannot measure, and a frame of 8 kB that met one showed a link of 10 kB/s | Delays of 300 to 1,100 ms, whatever the size | Under 50 kB, a sample counts only if it is later than a likely pause |
| The low estimate kept itself low. It allowed one small frame for each turn of the hub, which the refreshes filled | A frame every 2 to 6 s, and no backfill | The window holds what crosses in a likely pause, up to 50 kB |

A *likely pause* is twice the longest that a message has lately waited at either end, and 2 s at most. Between prompt nodes it is shorter than the allowed queue, and changes nothing.

## Figures

`StarvedHubsTest` has three p99 listings with 5 s windows, and hubs whose turns take 2.5 s and which pause for up to 1.5 s at a time.

| windows without a final at the end | before | after |
| --- | ---: | ---: |
| 100 s of that | 20 of 20 | the newest 8 |
| the same after a link was thin for 25 s | 24 of 24 | the newest 7 |

Each of the first three causes has a test of its own in `FrameDeliveryTest`, `HubConnectionTest` or `LinkCongestionControllerTest`. The changes' gains were not measured alone.

Squeezed links keep their freshness and bytes. Each cell is before and after, from `skycube trial --sites 1` with one seed and no violation. The last four rows have `--rate 20000 --queries 40`.

| link | up, kB a minute | freshness p99, s | final, s |
| --- | ---: | ---: | ---: |
| 250 kB/s in a flood | 5,705, 5,705 | 5.6, 5.6 | 13.5, 13.5 |
| wobbling, in a flood | 5,705, 5,705 | 5.4, 5.4 | 13.5, 13.5 |
| 75 kB/s | 136, 136 | 5.3, 5.3 | 5.3, 5.3 |
| 25 kB/s | 138, 137 | 5.3, 5.3 | 5.3, 5.3 |
| 25 kB/s in a flood | 487, 487 | 0.7, 0.7 | 5.4, 5.4 |
| 7.5 kB/s | 192, 196 | 5.3, 5.3 | 5.3, 5.3 |

Hubs are prompt in a trial, so a link that is thin while its hub is busy was not measured. It may queue for up to 2 s.

## What failed

- **A fixed pause of 2 s.** It mended the stall as well, but changed links that really are thin. A site on 10 kB/s began too late to report less often, and the forecast of a backfill on 20 kB/s was off by a factor of five. Two existing tests caught that.
- **Wrong guess:** that rounds of a rank search were lost or restarted. The simulated searches ended as soon as the estimate held.
- **The first fix left out the site's own long turns.** A history on it, beside a build and two simulations on four cores, showed the old symptom: turns of 2 to 7 s, an estimate of 6 to 13 kB/s and 1.2 MB of backlog.
  That gave the rules on unread acknowledgements and on frames that leave after a long turn. The run was stopped before its check, since the hubs stood still for up to 10 s at a time.

## Still open

A leader whose own turns take seconds builds one frame in a turn, with one view in it, and gives the backlog one frame after each round of refreshes. Its backlog then grows whatever the estimate is. `LongTurnsBacklogTest` is expected to fail for that.

## Recorded histories

The same scenario and seed ran on four cores of a shared machine, once each. A build shared them for part of the first run, and a trial at the lowest priority for the second, so the two do not compare for speed.

| build | final windows | of those, percentile listings of over 256 groups | not final at the end | wrong answers | checks that failed |
| --- | ---: | ---: | ---: | ---: | --- |
| 3fd3fde1, before | 380 | 88 | 0 | 0 | `final-means` 20 times, `prompt` 6 times |
| b56009c0, after | 270 | 66 | 0 | 0 | `final-means` 6 times |

So finals by rank have now been recounted on real processes, through killed leaders and hubs, a cut and a write-off. **Both runs still fail.** In the second, exact answers of one window lacked `final` at one hub for about a second,
7 s after the other hub had restarted, and no case of the manual excuses that. [It was traced later](exact-answers-without-their-mark.md).

The first run recovered once its cores were free again. **That the fix ends the stall is shown only in the simulator:** the final build has not run on starved cores.
