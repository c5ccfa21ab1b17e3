# What each query costs, measured and foretold

Area: the link.

**Problem.** A query that was listed at 98 kB a minute saved 594 when it was deleted. The meter shared a frame out by cells, though a sum takes six times the bits of a count, and it knew nothing of orders or tails.
Nothing measured CPU time, and nothing priced a query before it was added.

## Bytes

- **Frames** are divided by the bits that the decoder has read for each report. That is three subtractions a report.
- **Orders** are compressed as a whole, so they are divided by their plain size. **Tails** go to their view.
- **Only one hub sees an order or a tail cross,** so it tells the other every 5 s (`LinkBytes`: 0.9 kB a site-minute on the hubs' link, for 19 queries).
- Acknowledgements, pulses, votes, the catalog and TLS belong to no query. They are about 10 kB a site-minute.
- `bytes_per_minute` still shows each sharer the whole view, as 0.3.0 documents. `system.queries` divides it.

| `trial --costs`, kB a site-minute | all queries, metered | the link, both ways |
| --- | ---: | ---: |
| 19 queries, 3 sites | 2,256 | 2,258 |
| 14 queries, 2 sites | 1,586 | 1,603 |
| the 19 below, 4 sites | 1,571 | 1,587 |

The two hubs agreed within 1% on each query above 10 kB. By cells, the count and the sum by domain would have stood 1 to 2; they cost 68 and 336.

## CPU time

A thread's own clock is read around each frame's decoding, each view's part of a commit, and each step of an evaluation. Tasks that those start inherit the charge. Elapsed time would be cheaper to read, but a busy machine would inflate it.
The clock is a system call, so beyond 1,000 small pieces of work a second only a sample is timed. Counting cells needs no clock, but would have been one more model to keep true.

Outer SQL, and the gathering of a derived query's rows, run in children and on virtual threads, which have no such clock. They count by elapsed time, which is too much on a busy machine.
Not counted: serving readers, syncs, garbage collection, archives, alerts and the scheduling of turns.

## The estimate

A hub knows nothing of keys that no view has, so it asks. Running the query once would cost what the user fears, and would mostly measure new names. So there are up to four small questions for each part:
the records by site; one typical site's 1,000 largest groups; a share of its other groups, picked by a hash; and how many of that share pass HAVING once their totals are scaled to a window of all sites.
Each has the part's own WHERE, with the reader's condition. Nothing else enters: neither the sites' rates nor other queries' meters.

`LinkCostModel` prices that sample. Its constants were fitted on two trials at skew 1.0, with other queries than those below. The first guess was 5 times too high for percentiles of few groups, whose bands it did not know, and 4 to 7 times too low for sliding top lists and rules on ratios.

One run on a skew that nothing was fitted to, with the model unchanged since. A trial's sites have no DuckDB, so the recount's answers the four questions; `CostsTest` has real sites answer them.

```
bin/skycube trial --sites 4 --reels 4 --fresh --minutes 3 --rate 6000 --domains 30000 --skew 0.8 --seed 7 --costs --queries lab/queries/costs.txt
```

| query | metered, kB a site-minute | estimated | ratio |
| --- | ---: | ---: | ---: |
| count | 65.0 | 71.9 | 1.11 |
| sums | 333.6 | 399.6 | 1.20 |
| pairs | 1.1 | 1.3 | 1.24 |
| not-found | 44.6 | 52.3 | 1.17 |
| sliding-count | 62.2 | 55.8 | 0.90 |
| bounded | 138.9 | 125.5 | 0.90 |
| top-20 | 0.4 | 0.8 | 1.76 |
| top-paths | 42.3 | 12.4 | 0.29 |
| top-sliding | 13.5 | 9.5 | 0.70 |
| worst | 34.1 | 23.3 | 0.68 |
| over-30 | 61.2 | 51.4 | 0.84 |
| over-1000 | 2.2 | 1.9 | 0.87 |
| gigabyte | 6.6 | 10.1 | 1.53 |
| error-rate | 4.2 | 3.9 | 0.92 |
| median | 215.0 | 173.8 | 0.81 |
| p95-site | 2.5 | 1.9 | 0.75 |
| p99-status | 0.9 | 2.4 | 2.63 |
| speed-part-0 | 1.7 | 1.1 | 0.65 |
| spread-part-0 | 541.4 | 599.5 | 1.11 |

**Where it misses.** 17 of 19 are within a factor of two.

- A top list by a sum over very many small keys is 3.4 times too low. The sample has only counts, and a few large records make many paths candidates.
- A percentile of few groups is priced at about 2 kB whatever its values, so one whose values are narrow is 2.6 times too high.
- A rule on a ratio or mean costs by how many groups lie near its limit, which the sample does not show. In fitting, one of 0.5 kB would be put at about 2.
- Sums are priced at 18 bits, so those of tiny or constant values are too high. One site stands for all, and fleets of over four sites were not tried.
- It leaves out a query's first names, a flood, and the savings of unread, shared or bundled views.

**Not measured:** what the meters cost a hub at scale. A trial also calls a ranking by a percentile wrong, since its reference has only buckets; DuckDB's recount of such a final agreed with the hub.

## The details in release 0.4

**The system tables in full.** ## The sites as a table

In a one-time question at a hub, `system.sites` has the `name`, `region`, `missing` and `share` of each site that is in service or in reach.
The share of all records is null while it is unknown. A token with a condition sees the sites that this leaves, and no shares.

## Costs

A one-time question at a hub can read two more tables. A token with a condition sees only its own rows.

| table | a row for | columns |
| --- | --- | --- |
| `system.queries` | each standing query, over the last minute | `name`, `owner`, `link_bytes_per_minute`, `hub_cpu_ms_per_minute` |
| `system.questions` | the last 10,000 questions that ended at this hub since its start, or fewer long ones | `asked_at`, `owner`, `sql` (4,000 characters), `duration_ms`, `outcome` |

```sql
SELECT owner, sum(link_bytes_per_minute) AS bytes FROM system.queries GROUP BY owner ORDER BY bytes DESC
```

Bytes are those of all sites' links, both ways. Shared work is divided evenly among the queries that share it. CPU time is this hub's, for decoding, totalling and evaluating, but not for serving readers.
SQL at the hub counts by its elapsed time. An `outcome` is `answered`, `partial`, `invalid`, `too_costly`, `refused`, `cancelled` or `failed`.

`skycube query explain` and `POST /v1/explain` estimate a standing query before it is added, as `link_kb_per_site_minute`. For that the hub samples the latest records that the token may see.
The estimate is for a query that somebody reads, and that shares no view. It is usually within a factor of two, and least sure for rules on ratios (trials).
