# Three versions under one workload with faults

Area: tests and the lab.

The question: what do the last commits gain and lose against the first version (7496643) and release 0.1.0 (f884822), when a flood and two crashes meet 400 queries?

## Method

An external load generator and checker started real nodes, shaped their links, sent the traffic, injected the faults, and compared sampled answers with DuckDB over the raw
records, for 15 s after each run. Everything ran on one quiet virtual machine of 32 cores (AMD EPYC), whose host had other tenants. The versions ran in turn, oldest first,
and each round took a new seed that they shared. The workload sets no targets for figures, so a run passes if it breaks no promise.

```json
{"seconds": 120, "settle_seconds": 75,
 "sites": [
  {"count": 1, "region": "oceania", "rate": 200000, "link_mbit": 20, "rtt_ms": 300},
  {"count": 1, "region": "asia", "rate": 200000, "link_mbit": 50, "rtt_ms": 150},
  {"count": 1, "region": "europe", "rate": 200000, "link_mbit": 200, "rtt_ms": 30}],
 "query_sets": ["operators"],
 "events": [
  {"at": 45, "for": 20, "do": "kill", "site": 1, "node": "leader", "disk": "kept"},
  {"at": 70, "for": 30, "do": "flood", "site": "all", "share": 0.05},
  {"at": 85, "for": 15, "do": "kill", "hub": 0, "disk": "kept"}]}
```

## Every run

Each cell gives the seeds 8811, 8812 and 8813 in order. **The first version has only two runs:** a time limit, set beforehand, kept its third from starting.

| | 7496643 | f884822 | c763f4d4 |
| --- | ---: | ---: | ---: |
| violations | 0; 0 | 0; 0; 0 | 0; 0; 0 |
| wide-area kB per site-minute, during the traffic | 15,864; 13,304 | 1,913; 1,920; 1,938 | 1,720; 1,635; 1,858 |
| wide-area kB per site, whole run | 33,687; 28,243 | 4,950; 4,730; 4,860 | 5,029; 4,888; 5,464 |
| kB per site-minute between the hubs | 7,059; 9,033 | 2,479; 1,382; 2,110 | 2,930; 2,838; 1,975 |
| freshness p50, s | 3.48; 3.45 | 3.43; 3.75; 3.48 | 3.45; 3.46; 3.45 |
| freshness p99, s | 6.30; 6.22 | 6.96; 8.06; 7.55 | 6.70; 6.61; 6.62 |
| freshness max, s | 12.01; 11.64 | 11.57; 12.18; 11.83 | 11.36; 11.18; 10.12 |
| backfill, s | 20.7; 20.4 | 20.7; 33.7; 19.7 | 14.1; 13.7; 13.4 |
| from the end of a window that no fault touched to its final, p99, s | 19.9; 20.0 | 7.5; 7.8; 7.5 | 21.8; 7.3; 22.5 |
| share of open answers that were degraded | 0.284; 0.265 | 0.235; 0.232; 0.240 | 0.250; 0.251; 0.239 |
| share that were exact, of queries that ask for it | 0.929; 0.959 | 0.957; 0.973; 0.955 | 0.909; 0.919; 0.927 |
| receipt p50, ms | 49; 43 | 53; 77; 53 | 68; 65; 65 |
| receipt p99, ms | 552; 284 | 137; 432; 155 | 190; 181; 180 |
| receipt max, ms | 2,513; 1,968 | 2,366; 2,321; 2,709 | 1,439; 1,638; 1,567 |
| site CPU-seconds per million records | 18.37; 17.46 | 7.10; 9.10; 7.30 | 6.60; 5.80; 6.18 |
| cores, busier hub | 1.07; 0.84 | 0.77; 0.81; 0.76 | 0.71; 0.65; 0.62 |
| resident MB, largest site node | 2,421; 2,420 | 2,711; 2,488; 2,708 | 2,712; 2,671; 2,867 |
| resident MB, larger hub | 6,656; 6,320 | 2,342; 3,320; 2,576 | 2,352; 5,256; 2,290 |
| finals compared with the truth | 570; 567 | 616; 378; 629 | 513; 554; 308 |
| answers compared with the truth | 1,068; 1,075 | 1,026; 652; 1,081 | 858; 977; 537 |

The host was busy twice. The machine's CPUs waited 1,373 s in all for it during the two old versions' second round, and 466 s during the newest version's third run,
against 46 to 96 s otherwise. That probably explains the release's slow second run.

## What it shows

Against the release, by medians and with ranges that do not overlap, the newest version sends 10% fewer bytes during the traffic, backfills in 14 s instead of 21, and spends
15% less CPU at the sites and at the hub. Its slowest answers and slowest receipts come sooner.

These figures are worse, and their causes were not traced:

- **Over the whole run it sent 2 to 12% more bytes,** seed for seed. So what it saves during the traffic crosses before or after it.
- In two runs of three, the slowest finals of untouched windows took 22 s instead of 7.5.
- Fewer open answers were exact: 92% instead of 96%.
- Receipts took about 12 ms longer at p50, and 25 to 53 ms longer at p99, than in the release's two undisturbed runs.
- Once, a hub's resident memory reached 5.3 GB.
