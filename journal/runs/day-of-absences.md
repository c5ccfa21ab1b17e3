# A day with a tenth of the sites always away

Area: the hub.

`skycube simulate --rotation-hours 24` runs 100 sites. Ten are always cut off from both hubs, each tenth for six minutes of every hour, and the next leaves 10 s before the last returns.
Five queries have windows of a minute: a listing, a top list, percentiles, a rule, and a listing over five minutes. A site gets five records every 30 s, and keeps them for 7.5 minutes.
An hour takes 65 to 95 s of one core on a busy machine.

| hour | a turn allocates, B | a turn's CPU, µs | most open windows | most parked | heap, KB | stored totals, KB | a site's retained totals, KB | finals read |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 19,629 | 63 | 44 | 33 | 328,606 | 999 | 8 | 0 |
| 2 | 19,348 | 50 | 44 | 34 | 329,071 | 992 | 8 | 0 |
| 3 | 19,336 | 36 | 44 | 32 | 329,094 | 998 | 7 | 582 |
| 6 | 19,329 | 35 | 44 | 33 | 329,255 | 995 | 8 | 600 |
| 9 | 19,388 | 36 | 44 | 33 | 329,323 | 998 | 8 | 600 |
| 12 | 19,343 | 40 | 44 | 33 | 329,225 | 1,001 | 8 | 600 |
| 15 | 19,362 | 38 | 44 | 33 | 329,170 | 998 | 8 | 600 |
| 18 | 19,366 | 49 | 44 | 34 | 329,294 | 1,003 | 8 | 600 |
| 21 | 19,345 | 51 | 43 | 33 | 329,282 | 1,001 | 8 | 600 |
| 24 | 19,380 | 49 | 44 | 34 | 329,216 | 1,002 | 8 | 600 |

The figures are the first hub's. After each hour, both hubs had to have every final of the hour that ended two hours earlier.
The run lasted 24 hours. Then, with all sites back for five minutes, all 14,382 finals of the two hubs agreed with a recount of the records.
Nothing in the product needed mending for this run. The heap is an estimate of what the hub keeps reachable. At 10 sites, no field of the hub grew steadily over six hours.

**What it leaves out.** To fit, sites are polled every 2.5 s and hubs every second, and a site has two nodes. So it checks no time limit. No node fails, and the rule's pages are not judged.
With absences of six minutes, only about 34 windows are parked at a time. `ParkingTest` and [the runs of real processes](../decisions/parking.md#results) have deep backlogs.

**What went wrong on the way.** At the usual polls and with `FleetJudge` looking on, the simulation ran at about 18 times real time while still warming up. The judge took a quarter of that, and now joins only for the recount.
Open windows were counted every 10 s in this run. At 10 sites that caught the burst at a return in some hours only, 44 against 19, which looked like growth. They are now counted each second.

## Disk

Four simulated sites had 150 records a second each, over 1,000 domains with a skew of 0.5, under one unread query with windows of a minute and a `refresh` of 10 s. Records were kept for two minutes. One site was cut off.
These are the bytes by which the hub's keys and values, and a leader's `retained-` files, grew from the fifth to the fifteenth minute. The hub's real store compresses with LZ4, which was not measured.

| query | hub, for a window and a site in reach | a site node, for a window |
| --- | ---: | ---: |
| `count(*)` | 644 | 77 |
| count and sum by `status`, six groups | 1,043 | 138 |
| count and sum by `domain` | 34,579 | 8,438 |
| the top 100 domains by bytes | 30,888 | 8,438 |
| one 99th percentile | 5,102 | 9,862 |

[The manual](../../docs/performance.md#sizing) has these times 1,440. A day of one absence was not run.

## Seeds with `--absences`

| options and seeds | failed |
| --- | --- |
| 5001..5040 | none |
| `--visits` 6001..6025 | none |
| `--operators` 9001..9025 and 209001..209015 | none |
| `--operators` 300501..300525, with drains | 300516: both hubs were emptied while a site was off, which is [a known issue](../../docs/known-issues.md#a-request-with-after-can-be-503-for-more-than-15-s) |
| `--operators --visits` 400501..400515 | none |
| `--bundles` 7001..7008; `--operators --bundles --visits` 301001..301006 | none |

Four earlier seeds showed [one fault of the judge and one of the hub](../bugs/0.4.0/final-not-copied-for-reader.md).
