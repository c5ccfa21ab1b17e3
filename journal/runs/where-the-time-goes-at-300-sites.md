# Where the time goes at 300 sites, before the hub is rebuilt

Area: tests and the lab.

These are the hubs of beba6a27 (0.3.0), on a quiet machine of 32 cores and 128 GB. Each hub had 14,000 MB of heap and 8 cores
of its own. Most sites were [twins](../decisions/twins.md). To repeat it:

```
bin/skycube bench --light --project OLD --sites 300 --queries 10000 --follow 1000 --followed-refresh 1 \
    --seconds 120 --settle 60 --audit-seconds 9 --seed 41
```

## The starting point

The runs of 60 sites had `--sizes 1,1,2,8`, and under the usual mix `--hub-cores 6`. Commas separate runs, which had seeds
from 41 to 43. Times are seconds over the whole run. Cores and bytes are of the second minute.

| sites | mix | cores of a hub | followed: p50; p99; worst | unfollowed: p99 | kB a site-minute |
| --- | --- | --- | --- | --- | --- |
| 60, no twins | usual | 3.18, 3.29, 3.18, 3.24 | 2.5, 2.5, 2.0, 2.3; 13.0, 8.8, 7.4, 11.3; 23 | 12.5, 9.0, 7.7, 10.8 | 1,049 to 1,144 |
| 60, 45 twins | usual | 2.80, 2.79 | 1.8, 1.8; 7.2, 5.4; 13 | 7.4, 6.2 | 1,277, 1,258 |
| 60, 45 twins | harsh | 5.02 | 8.6; 42.8; 111 | 32.0 | 2,991 |
| 300, 268 twins | usual | 6.11, 6.22 | 9.6, 8.8; 34.2, 26.2; 53 | 29.6, 25.3 | 816, 763 |
| 300, 268 twins | harsh | 5.85 | no result | no result | no result |

- Without twins the lab was short of cores, so that row's freshness is partly the lab's.
- At 60 sites under the harsh mix, 36 reads found a window not final in time.
- At 300 sites under the harsh mix, two runs were stopped after eight minutes, before they printed anything. In the second,
  a hub stood still for 6 s at a time with its memory full. The lab was near its own limits too, and was not measured.
- One more run of that row, with `--settle 20 --audit-seconds 0`, was given 13 minutes and printed no figures either. It
  registered its queries in 81 s. When it was stopped, nine minutes after the traffic was due to end, the lab had not yet
  left the step that plays the traffic and reads each followed window once more. Both hubs were still standing still for
  5 to 6 s at a time, sites were losing their links to a silent hub, and the machine used 97 GB. So the audit is not what
  takes the time. The likely cause is those last reads, which have no overall time limit, but that was not confirmed.
  The row's 5.85 cores are not from this run.
- The audits found no wrong answer, but checked only 15 to 51 finals a run. The two runs with 45 twins under the usual mix
  and the last without twins were not audited.
- At 300 sites the machine used up to 97 GB, since the lab's heap may take half of the memory.

## The main job: 300 sites, 10,000 queries, the usual mix

Each cell has the seconds by which half, 90% and the last were done, counted over all batches, sites and windows.

| phase | limit | seed 41 | seed 42 |
| --- | --- | --- | --- |
| receipt | | not measured: light sites have no log | |
| receipt to the first frame that covers it | 0.85 | 3.4 / 11.2 / 31.1 | 2.6 / 8.4 / 24.2 |
| receipt to a hub's commit of that frame | 0.9 to 1.0 | 7.0 / 14.6 / 32.8 | 6.5 / 12.3 / 31.5 |
| of that, waiting at the hub | 0.01 | 3.0 / 4.9 / 12.5 | 3.3 / 5.4 / 12.8 |
| receipt to shown | 0.9 to 1.05 | 9.7 / 19.7 / 53.2 | 8.8 / 16.1 / 48.8 |
| window's end to the seal in a frame | 2.85 | 5.5 / 13.4 / 33.1 | 4.8 / 11.0 / 22.2 |
| window's end to sealed | 3.05 | 24.5 / 35.0 / 46.4 | 20.9 / 28.2 / 36.6 |
| window's end to exact | 3.05 | 26.6 / 42.2 / 87.4 | 22.9 / 32.8 / 97.8 |
| window's end to final | 3.35 | 26.7 / 42.2 / 87.4 | 23.5 / 33.4 / 97.8 |
| a followed query's first page: typical / slowest 1% | | 0.002 / 1.4 | 0.002 / 1.4 |
| a cold read, likewise | | 1.1 / 15.1 | 1.1 / 17.5 |

**The limits** are counted, not measured. A light site saves a batch on each whole second, and reports 0.85 s later. A
frame then travels for 15 to 150 ms, and 50 ms more to the second hub. A sync is taken as 10 ms. A seal waits 2 s for late
records, and a final needs one more round trip of 300 ms for its claim. Top lists and percentiles need further round trips,
which are left out. An earlier experiment with a bare data path took 0.5 cores for this load, so eight cores add no wait.
The typical answer is shown after ten times the limit, and is final after seven to eight times.

**What one hub did** in the second minute, from Linux's counts for each thread:

| | seed 41 | seed 42 |
| --- | ---: | ---: |
| its main thread: computing | 67% | 63% |
| waiting for its other threads | 19% | 18% |
| waiting for a core | 14% | 17% |
| on disk | 1% | 1% |
| idle | 0% | 1% |
| cores of the `answers` threads | 2.10 | 2.13 |
| decoding frames | 1.24 | 1.31 |
| collecting garbage | 1.27 | 1.35 |
| the main thread | 0.67 | 0.63 |
| virtual threads, which serve links and readers | 0.32 | 0.33 |
| the store's background work | 0.31 | 0.31 |
| written to disk, MB/s | 63 | 67 |
| sending: share of the mean site's link | 0.5% | 0.5% |

The hub is busy, and neither its disk nor the links are. Its main thread is never idle, so two of its eight cores stay unused.

**Why the last were last.** They had more work. No fault was inflicted, and all sites shared one machine.

| 90% were done after, s | seed 41 | seed 42 |
| --- | --- | --- |
| shown, by a site's size: 1, 20, 200, 1,000 | 12, 13, 19, 30 | 12, 13, 17, 23 |
| shown, by its round trip: 30, 100, 300 ms | 17, 20, 22 | 15, 16, 17 |
| final: top lists, small queries | 32, 36 | 28, 28 |
| final: percentiles, rules, the large listing | 58, 66, 87 | 60, 56, 98 |

Sites report less often and send less when their frames wait at the hubs, and the largest sites fall furthest behind. A window
waits for its slowest site, which is why half of the seals are in a frame after 5 s, and half of the windows are sealed only
after 21 to 25 s. The lab's own pauses, 6 to 13% of the time, are in all these times.
