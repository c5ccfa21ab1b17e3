# Runs against the time limits

Area: tests and the lab.

Every run had ten cores of a shared virtual machine, for all its nodes and its load. Builds and tests often used them too, so they were seldom idle.
*Traced* builds print each round's times, and *profiled* ones ran under JFR. Most runs compared samples of open answers for only 5 to 20 s.

- Names in code are the independent referee's workloads.
- **Three sites** is `deluge` with three of its ten sites, and hubs with that share of the heap. The whole took 53 GB before its flood, and all ten cores.
  Leaders are killed 3 s after a flooded window's end. A hub is killed in the flood, and returns in it.
- **Full rate** is `bench --sites 1 --queries 400 --fault s0:flood@5+330` or longer, with a leader killed about once a minute, mostly 3 s after a window's end. The held seal adds `--fault s0:hold@20+310`, and has two kills.
- **The cut** is `bench --sites 2 --rate 50000 --queries 400 --seconds 1980 --fault s0:cut@30+1800`. It shared its cores with the five runs above it in the table, and the one below.
- The last run shared its cores with a test suite.

| scenario | seed | build | stalest answer, s | verdict |
| --- | ---: | --- | ---: | --- |
| `flat-flood` | 199575632 | 3513fab6, profiled | 18.7 | **FAIL: freshness (6)** |
| `deluge` | 309693503 | 3513fab6, traced | | **stopped for lack of memory; sites were named as missing from second 19** |
| three sites, leaders killed | 59380699 | 3513fab6, traced | 13.4 | passed |
| `flat-flood` | 740723369 | deferring, and loading again, profiled | 13.5 | passed |
| full rate, leaders killed | 873494662 | deferring, and loading again, profiled | 34.4 | **violations 546 {freshness=546}** |
| `flat-flood` | 49584905 | deferring, traced | 13.5 | passed |
| full rate, leaders killed | 1032456690 | deferring, and bounds first, profiled | 13.5 | passed |
| `flat-flood` without its flood | 107045279 | deferring, traced | 11.1 | passed |
| `flat-flood` | 402372402 | the same, with a check of every read of the spill, profiled | 61.8 | **FAIL: freshness (42), missing (95), never-final (31)** |
| full rate, leaders killed, with a held seal | 25441619 | the same, with a check of every read of the spill, traced | 27.8 | **violations 1058 {freshness=1058}** |
| `flat-flood` | 625543636 | that check made cheaper, profiled | 29.7 | **FAIL: freshness (22), missing (62), never-final (4)** |
| `flat-flood` | 1066122113 | that check undone, and deferring after a load, traced | 16.9 | **FAIL: freshness (14)** |
| full rate, leaders killed, with a held seal | 469182472 | that check undone, and deferring after a load, traced | 13.5 | passed |
| `flat-flood` | 875841923 | as 3d829f2a, traced | 13.5 | passed |
| three sites, leaders and a hub killed | 500836108 | as 3d829f2a, traced | 15.8 | **FAIL: freshness (27)** |
| a cut of 30 minutes | 662611228 | d465c241 | 8.4 | passed |
| `flat-flood` | 464102005 | as 3d829f2a, traced | 11.8 | passed |
| three sites, leaders and a hub killed | 500836108 | the same, with an earlier load of the ended window | 20.5 | **FAIL: freshness (555)** |

## On cores of their own

All ran on f300d8ed, and compared samples for 40 to 60 s. `deluge` had the whole machine, apart from a few builds.

| scenario | seed | cores | stalest answer, s | verdict |
| --- | ---: | ---: | ---: | --- |
| `deluge`, all ten sites | 993529521 | 32 | 11.3 | passed |
| `flat-flood` | 1667159850 | 8 | 11.5 | passed |
| `flat-flood` | 807447122 | 8 | 12.6 | passed |
| `flat-flood` | 1680472788 | 8 | 11.5 | passed |
| `steady` | 1940726357 | 14 | 6.4 | no violation; missed the CPU target, with 3.7 s for a million records against 2.2 |
| `lab/check/run thresholds` | 93101 | 6 | 11.3 | passed |
| `lab/check/run thresholds` | 93102 | 6 | 12.7 | **FAIL: [one read got 500](../bugs/0.3.0/cursor-shares-race.md)** |
| `lab/check/run thresholds` | 93103 | 6 | 11.7 | passed |
