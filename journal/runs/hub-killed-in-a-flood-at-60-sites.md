# A hub that is killed in a flood stays stale, in 0.3.0 too

Area: the hub.

**Question.** [One run](../decisions/hub-turn.md) at 150 sites was 103 s stale after a hub was killed in a flood. Is that new?

**It is not new, and it needs no large fleet.** At 60 sites, 0.3.0 (beba6a27) and a97f9499 both break the 15 s, by about as much. Neither had recovered
when the recording ended, about 100 s after the hub's restart. The cause was [found later](../decisions/restart-in-a-flood.md), and was mostly the lab's.

## The runs

They alternated on a machine of 32 cores that ran nothing else. Each hub had 8 cores. Both used the lab of a97f9499, and so its light sites, with 0.3.0 or a97f9499 as the hubs.

```
timeout -k 5 280 NEW/bin/skycube bench --project OLD|NEW --light --sites 60 --sizes 1,1,2,8 --hub-heap-mb 14000 \
    --queries 10000 --follow 1000 --followed-refresh 1 --seconds 120 --settle 45 --audit-seconds 0 --seed 52 \
    --fault sites:flood=0.06@45+60 --fault west:kill@70+5
```

| | 0.3.0, run 1 | run 3 | run 5 | new, run 2 | run 4 | run 6 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| followed, s: p50 | no figures | 2.35 | 2.37 | 2.13 | 2.12 | 2.16 |
| p99 | | 83.3 | 84.5 | 87.6 | 86.4 | 86.5 |
| worst | | 85.2 | 86.5 | 91.6 | 89.4 | 90.6 |
| the second of the run at which the worst was counted | | 175.2 | 176.5 | 181.6 | 179.3 | 180.5 |
| p99 of the first minute | | 6.2 | 6.4 | 3.9 | 3.6 | 5.8 |
| unfollowed, s: p99 | | 25.3 | 24.6 | 22.0 | 25.5 | 22.1 |
| violations of freshness | | 124,213 | 129,897 | 117,293 | 120,418 | 117,338 |
| of a cold read's freshness | | 1,891 | 1,871 | 1,433 | 1,624 | 1,400 |
| windows not final 45 s after the traffic | | 1,802 | 1,788 | 1,759 | 1,956 | 1,758 |
| the flood's end to the last final seen of an earlier window, s | | 39.9 | 35.1 | 68.9 | 67.8 | 64.1 |
| cores of the busier hub | | 3.76 | 3.85 | 3.57 | 3.57 | 3.54 |
| east's main thread, %: computing; idle | | 68; 7 | 66; 6 | 82; 8 | 85; 4 | 82; 7 |
| resident MB of the larger hub | | 6,918 | 6,482 | 7,477 | 6,475 | 7,663 |
| kB a site-minute | | 2,263 | 2,203 | 2,336 | 2,360 | 2,348 |

**Run 1 was stopped by the timeout** before it printed figures, and was not repeated. Its cores waited 234 s for the host's, and those of the other runs under 5 s.
Its sites also lost their link to east seven times.

No rows were audited. The followers saw no regress and no changed final. The most frequent warnings, of the hubs and the sites, were all of closed links, and the hubs logged no error and no pause.

## How to read them

- **The p99 and the worst are only lower limits.** The lab counts a batch that no answer covered as covered when the recording ends. In every run the worst batch is of second 90, the first that the kill does not excuse
  at west, and the staleness of later batches falls by exactly 10 s every 10 s. So these figures tell when the recording ended, which was some 4 s later with the new hubs. The 103 s at 150 sites are probably such a limit too.
- **The new hubs are worse in two figures.** Finals of windows that ended by the flood's end were still arriving 64 to 69 s after it, against 35 to 40 s. That figure counts only finals that arrived, so it does not show
  whether 0.3.0 had finished or stalled. And the sites sent 3 to 7% more bytes.
- **The light sites were the new ones in all runs.** A fault of the new uplink, or of twins, would show under both hubs.

## What is known of the cause

- Before the kill's window, no batch was over 11 s stale, although the flood had begun.
- The first violation of each run is at west. There a batch of second 90 was covered after 15 to 18 s, so west did serve by second 108. The hub's wait of up to 120 s for new chains (`CatchUpTracker`) therefore does not explain it alone.
- Even `errors`, a headline query, lacked a site's batches in its window from second 60 until the end. Some batch from about second 65, before the kill, was never covered either.
- East's main thread was idle for only 4 to 8% of the second minute, with under 4 of its 8 cores in use. West's was not measured, since the meter does not follow a restart.

**A guess, from reading the code.** After the restart every site begins a new chain (`RenewalQueue`), and sends its open windows again, flood and all. The queue gives 16 sites 2 to 6 s each, which was sized for calm windows.
Both hubs apply that on a main thread that is nearly full. Twins make it worse: a whole group begins anew whenever one of its sites is admitted.

**Next:** run it with `--settle 400` to learn when it ends, and with `--originals 60` to rule out the twins. Then save west's `/v1/status`, and the sites that its answer for `errors` names as missing, at second 150.
