# Runs against the time limits

Every run had ten cores of a shared virtual machine, for all its nodes and its load. Builds and unit tests sometimes used them too, at the lowest priority.
*Traced* builds print each round's times, and *profiled* ones ran under JFR. Most runs compared samples of open answers for only 5 to 20 s.

- Names in code are the independent referee's workloads, or scenarios of `lab/check`.
- **Three sites** and **five sites** are `deluge` with so many of its ten sites, and hubs with that share of the heap. The whole took 53 GB before its flood, and all ten cores.
  Leaders are killed 3 s after a flooded window's end. A hub is killed in the flood, and returns in it.
- **Full rate** is `bench --sites 1 --queries 400 --fault s0:flood@5+330` or longer, with a leader killed about once a minute, mostly 3 s after a window's end. The held seal adds `--fault s0:hold@20+310`, and has two kills.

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
