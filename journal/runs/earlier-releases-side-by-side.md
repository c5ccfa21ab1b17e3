# Earlier releases side by side

Area: tests and the lab.

These figures are of releases up to 0.3.0.

## Beside earlier versions

Three sites under 400 queries, for two minutes in which a leader and a hub were killed and all sites were flooded. The versions ran in turn under an outside harness, and broke no promise.
Each cell is the range of three runs, or of two for the first version. [The journal](three-versions.md) has the workload and every figure.

| | first version | 0.1.0 | 0.2.0 |
| --- | ---: | ---: | ---: |
| kB per site-minute during the traffic | 13,304 to 15,864 | 1,913 to 1,938 | 1,635 to 1,858 |
| kB per site, until all windows were final | 28,243 to 33,687 | 4,730 to 4,950 | 4,888 to 5,464 |
| slowest answer, s | 11.6 to 12.0 | 11.6 to 12.2 | 10.1 to 11.4 |
| site CPU-seconds per million records | 17.5 to 18.4 | 7.1 to 9.1 | 5.8 to 6.6 |
| cores at the busier hub | 0.84 to 1.07 | 0.76 to 0.81 | 0.62 to 0.71 |

Over [90 minutes of random faults](soak.md), CPU, memory and freshness stayed level. A site's disk grows for at least two hours, however short the retention.

## A hub's CPU

Cores at the busier hub, in three runs of each release, in turn, on a quiet machine of 32 cores. Rows were not audited.
Today's bench also opens all current windows at the start, and so loads a hub more.

```
bin/skycube bench --light --seconds 120 --seed 31 --sites 60 --originals 60 --sizes 1 --hub-cores 0 --queries 4000 --hub-heap-mb 10000
```

| 0.1.0 | 0.2.0 |
| ---: | ---: |
| 2.88, 2.68, 2.89 | **0.88, 0.81, 0.92** |

## Kafka

One member worked off 8 million records in 12 partitions, its start included. It shared its cores, on a busy machine, with the broker, the site's nodes and the hubs, and ran once, so the figures are rough.
Partitions are converted side by side.

| format | cores | records a second | the member's CPU for a record |
| --- | ---: | ---: | ---: |
| `json` | 3 | 292,000 | 4.5 µs |
| `envoy-json` | 4 | 237,000 | 10.1 µs |
| `envoy` | 4 | 223,000 | 11.6 µs |

```sh
bin/mvn -pl lab -am test -Dtest=KafkaBenchmark -Drecords=8000000 -Dsurefire.failIfNoSpecifiedTests=false
```

## A site's cost for a line

Nanoseconds of CPU for a line of 500 bytes over HTTPS, at the three nodes together: the median and range of three runs of each release, in turn, on a quiet machine of 32 cores.
The nodes were under two minutes old, and the time includes their compilers'. Only the count of records was checked. Receipts took at most 141 ms at p99.

```
bin/skycube site-cost --warm-up 48 --seconds 10 4,leader,binary 4 40
```

| from | 0.1.0 | 0.2.0 |
| --- | ---: | ---: |
| four producers, as lines | 4,265 (3,820 to 5,730) | 3,142 (2,990 to 3,180) |
| forty producers, as lines | 6,555 (6,475 to 10,169) | 5,227 (5,225 to 5,768) |
| four, in binary batches as the shipper sends them; for 0.1.0 as lines | 4,110 (3,685 to 6,476) | **1,552** (1,498 to 1,553) |
