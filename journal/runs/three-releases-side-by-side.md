# Three releases side by side

Area: tests and the lab.

The question: what does 803b8b65 ("new", which becomes 0.4.0) gain and lose against release 0.3.0 (beba6a27) and the first version (7496643), with faults and without?

## Result

Each cell is the median and the range of three runs. Compare only the two rows of a pair, which ran in turn.

| workload | version | kB a site-minute | kB a site, whole run | slowest answer, s | site CPU, s a million | hub cores | violations |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| faults, 120 s | 0.3.0 | 1,546 (1,526 to 1,720) | 4,512 (4,497 to 4,897) | 11.3 (11.2 to 12) | 7.76 (6.46 to 8.66) | 0.813 (0.688 to 0.828) | 0; 0; 0 |
|  | new | 1,612 (1,578 to 1,623) | 4,538 (4,491 to 4,560) | 11.3 (10.9 to 13.6) | 7.82 (7.13 to 8.94) | 0.879 (0.858 to 0.891) | 0; 0; 0 |
| calm | 0.3.0 | 377 (368 to 383) | 782 (765 to 790) | 6.86 (6.75 to 7.09) | 3.75 (3.22 to 4.54) | 0.117 (0.113 to 0.143) | 0; 0; 0 |
|  | new | 381 (369 to 393) | 783 (760 to 813) | 6.28 (6.16 to 6.94) | 3.47 (3.4 to 3.85) | 0.124 (0.118 to 0.128) | 0; 0; 0 |
| faults, 90 s | first | 14,313 (5,688 to 17,958) | 23,277 (21,886 to 32,750) | 24.4 (13.9 to 76.5) | 18.7 (18.6 to 21.3) | 1.09 (0.881 to 1.13) | 1,910; 69; 0 |
|  | new | 3,043 (2,724 to 3,267) | 4,810 (4,330 to 5,141) | 11.2 (10.2 to 11.2) | 7.42 (7.15 to 8.52) | 0.866 (0.782 to 0.868) | 0; 0; 0 |
| calm | first | 3,624 (3,405 to 6,533) | 7,483 (7,032 to 13,300) | 7.96 (7.16 to 8.53) | 8.31 (8.22 to 10.1) | 0.162 (0.137 to 0.216) | 0; 0; 0 |
|  | new | 388 (374 to 390) | 800 (773 to 806) | 6.34 (6.2 to 6.91) | 3.4 (3.31 to 3.86) | 0.126 (0.117 to 0.133) | 0; 0; 0 |

The new version broke no promise in its twelve runs.

**Against 0.3.0, three sites show no gain in bytes or CPU.** Bytes, the slowest answer and the sites' CPU have overlapping ranges in both workloads.

- **With faults, the busier hub takes 8% more CPU,** and the ranges do not overlap. The cause was not looked for.
- The new version had the worst single run with faults: a slowest answer of 13.6 s and a backfill of 36 s. The host was busy then, but as busy in the first run of 0.3.0, which took 12.0 s and 27 s.
- A calm hub's 37% more CPU, [seen earlier](checks-after-formulas-and-ranks.md), did not recur. The median is 5% higher, inside the range of 0.3.0. Calm bytes are 0.2 to 2.4% higher, seed for seed.

**Against the first version,** by medians, the new one sends about a fifth of the bytes with faults and a ninth without, and its sites take 40% of the CPU.

- The first version failed two of its three runs with faults. On a busy host it had 1,908 violations of freshness and 2 of throughput, which is also why it sent so little during that traffic.
  On a fairly quiet one it had 68 of freshness and one of the rule that answers do not regress: a row's bounds changed with equal coverage. Its one clean run had a slowest answer of 13.9 s.
- The new version is worse in two figures: on a quiet host a receipt takes 64 to 69 ms at p50 instead of 41 to 52, and a calm window is final 2 s later.

## Method

An outside load generator and checker started real nodes, shaped their links, sent the traffic and injected the faults. It compared answers with DuckDB over the raw records:
every final of the calm workload, and otherwise samples for 30 s. Each comparison had a virtual machine of 32 cores (AMD EPYC) to itself, whose host had other tenants.
The versions ran in turn, the older first, and each round took a new seed that they shared. The workload with faults had 20 cores, and the calm one ran at the same time on the other 12.
Both were built from the checkout, without a site's ahead-of-time cache.

```json
{"seconds": 120, "settle_seconds": 60,
 "sites": [
  {"count": 1, "region": "oceania", "rate": 200000, "link_mbit": 20, "rtt_ms": 300},
  {"count": 1, "region": "asia", "rate": 200000, "link_mbit": 50, "rtt_ms": 150},
  {"count": 1, "region": "europe", "rate": 200000, "link_mbit": 200, "rtt_ms": 30}],
 "traffic": {"domains": 50000, "domain_skew": 1.0},
 "query_sets": ["operators"],
 "events": [
  {"at": 30, "for": 45, "do": "squeeze", "site": 0, "to": 0.1},
  {"at": 35, "for": 20, "do": "kill", "site": 1, "node": "leader", "disk": "kept"},
  {"at": 55, "for": 30, "do": "flood", "site": "all", "share": 0.05},
  {"at": 80, "for": 15, "do": "kill", "hub": 0, "disk": "kept"}]}
```

`operators` is 400 queries. The calm workload is the same 120 s with the three `headline` queries and no events. Neither sets targets for figures, and all figures include the warm-up.

**Beside the first version, the workload with faults was cut to 90 s, with every event 20 s earlier.** Traffic starts on a minute's boundary, so a run of 120 s took five minutes instead of the four planned,
and six more did not fit the time left. More of the flood then falls in a window that ends during the traffic, which probably explains the higher bytes a minute.
The shorter runs also began at different minutes of the five-minute windows, which adds to the spread of their bytes. The longer ones all began at the same minute.

## Every run

Cells give the three rounds in order, with the median in bold. An empty cell was not measured.

### Beside 0.3.0

The seeds were 625098356 to 625098358. The machine's CPUs waited 805, 119 and 161 s in all for the host during the runs of 0.3.0, and 263, 777 and 6 s during the new version's.

| | faults, 0.3.0 | faults, new | calm, 0.3.0 | calm, new |
| --- | ---: | ---: | ---: | ---: |
| wide-area kB a site-minute, during the traffic | 1,720; **1,546**; 1,526 | 1,623; 1,578; **1,612** | 383; 368; **377** | 393; 369; **381** |
| wide-area kB a site, whole run | 4,897; **4,512**; 4,497 | 4,560; 4,491; **4,538** | 790; 765; **782** | 813; 760; **783** |
| kB a site-minute between the hubs | 1,797; 2,594; **2,161** | 2,407; **2,319**; 2,281 | 365; 351; **359** | 375; 354; **365** |
| freshness p50, s | 3.69; **3.62**; 3.52 | **3.7**; 3.83; 3.62 | **2.97**; 2.98; 2.9 | 2.94; **2.94**; 2.9 |
| freshness p99, s | 8.03; **7.47**; 6.66 | **7.06**; 9.89; 6.75 | 5.58; **5.57**; 5.42 | 5.52; **5.49**; 5.41 |
| slowest answer, s | 12; 11.2; **11.3** | 10.9; 13.6; **11.3** | **6.86**; 7.09; 6.75 | 6.94; 6.16; **6.28** |
| final at p99, where no fault touched it, s | **23.2**; 23.7; 22.9 | 23; 7.18; **22.9** | 21.6; **21.5**; 21.5 | **21.6**; 21.7; 21.5 |
| backfill, s | 27; **23.1**; 21.1 | 20.6; 36; **20.7** |  |  |
| receipt p50, ms | 90; **72**; 70 | **75**; 101; 70 | 88; **69**; 67 | **72**; 72; 65 |
| receipt p99, ms | 470; 227; **357** | **244**; 916; 195 | 936; 231; **424** | 273; **255**; 203 |
| slowest receipt, ms | **1,628**; 1,681; 1,477 | **1,597**; 2,824; 1,581 | 2,405; 592; **1,139** | 1,069; 532; **543** |
| site CPU-seconds a million records | 8.66; **7.76**; 6.46 | **7.82**; 8.94; 7.13 | 4.54; **3.75**; 3.22 | 3.85; **3.47**; 3.4 |
| cores, busier hub | **0.813**; 0.828; 0.688 | 0.891; **0.879**; 0.858 | 0.143; **0.117**; 0.113 | **0.124**; 0.128; 0.118 |
| resident MB, largest site node | **2,618**; 2,652; 2,598 | 2,762; **2,637**; 2,579 | 1,648; **1,407**; 1,381 | 1,424; **1,421**; 1,417 |
| resident MB, larger hub | **2,975**; 4,764; 2,043 | 2,286; 2,681; **2,306** | 982; **952**; 355 | **965**; 405; 972 |
| share of open answers that were degraded | **0.26**; 0.249; 0.262 | **0.258**; 0.249; 0.26 | 0.291; **0.293**; 0.299 | 0.286; **0.295**; 0.303 |
| share that were exact, of queries that ask for it | 0.882; 0.897; **0.884** | **0.887**; 0.901; 0.88 | 1; **1**; 1 | 1; **1**; 1 |
| finals compared with the truth | 417; 530; 474 | 413; 303; 497 | 6; 9; 6 | 9; 6; 6 |
| answers compared with the truth | 739; 988; 841 | 717; 537; 856 | 177; 294; 208 | 189; 148; 206 |
| violations | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |

### Beside the first version

The seeds were 586835106 to 586835108. The CPUs waited 1,468, 88 and 3 s during the first version's runs, and 262, 10 and 3 s during the new version's.

| | faults, first | faults, new | calm, first | calm, new |
| --- | ---: | ---: | ---: | ---: |
| wide-area kB a site-minute, during the traffic | 5,688; 17,958; **14,313** | 2,724; 3,267; **3,043** | 3,405; 6,533; **3,624** | 374; **388**; 390 |
| wide-area kB a site, whole run | 21,886; 32,750; **23,277** | 4,330; 5,141; **4,810** | 7,032; 13,300; **7,483** | 773; **800**; 806 |
| kB a site-minute between the hubs | 3,898; **7,718**; 9,256 | 4,433; **4,470**; 4,535 | 3,180; 5,785; **3,613** | 357; **371**; 374 |
| freshness p50, s | 6.13; **4.21**; 3.85 | 3.71; 3.66; **3.69** | 3.07; **2.98**; 2.94 | 2.94; 2.92; **2.93** |
| freshness p99, s | 22.3; **10.5**; 8.51 | 7.54; 6.78; **6.98** | 5.92; **5.57**; 5.47 | 5.52; 5.41; **5.46** |
| slowest answer, s | 76.5; **24.4**; 13.9 | 11.2; 10.2; **11.2** | 8.53; **7.96**; 7.16 | 6.91; 6.2; **6.34** |
| final at p99, where no fault touched it, s |  |  | 19.8; 19.6; **19.7** | 21.6; **21.6**; 21.6 |
| backfill, s | 79.6; **37.7**; 34.9 | 20.5; **19.9**; 19.8 |  |  |
| receipt p50, ms | 292; **52**; 50 | 81; 68; **69** | 349; **43**; 41 | 75; 64; **66** |
| receipt p99, ms | 15,008; **1,292**; 674 | 276; **236**; 207 | 2,800; **1,952**; 1,064 | 268; **209**; 196 |
| slowest receipt, ms | 20,440; **2,852**; 1,762 | 1,737; **1,608**; 1,583 | 4,755; **3,011**; 2,502 | 621; **538**; 412 |
| site CPU-seconds a million records | 21.3; 18.6; **18.7** | 8.52; 7.15; **7.42** | 10.1; **8.31**; 8.22 | 3.86; 3.31; **3.4** |
| cores, busier hub | 0.881; 1.13; **1.09** | 0.868; **0.866**; 0.782 | 0.216; **0.162**; 0.137 | 0.133; 0.117; **0.126** |
| resident MB, largest site node | 2,464; 2,388; **2,439** | **2,545**; 2,564; 2,511 | **1,765**; 1,765; 1,733 | 1,395; 1,415; **1,395** |
| resident MB, larger hub | 4,046; 7,227; **4,554** | 1,804; 2,186; **2,055** | 1,073; **942**; 921 | **969**; 831; 980 |
| share of open answers that were degraded | 0.361; **0.31**; 0.298 | 0.232; **0.23**; 0.225 | 0.615; 0.374; **0.429** | **0.3**; 0.306; 0.292 |
| share that were exact, of queries that ask for it | 0.863; **0.9**; 0.907 | **0.974**; 0.965; 0.982 | 0.363; **0.886**; 0.917 | 1; **1**; 1 |
| finals compared with the truth | 216; 341; 388 | 347; 391; 385 | 6; 6; 6 | 6; 6; 6 |
| answers compared with the truth | 417; 699; 784 | 646; 748; 698 | 145; 172; 197 | 163; 188; 187 |
| violations | 1,910; 69; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
