# Where the time of history goes

Area: tests and the lab.

**The question.** [The store for history](../decisions/history-store.md) missed two aims: 50 readers of a customer's month within 2 s on eight cores, and billing within 1.5 times DuckDB over Parquet.
`query apply` of 10,000 files had not been timed since it got 512 requests at once.

**How far the figures can be trusted.** All are from three cores of a shared machine, of whose CPU its host took 13 to 30%. Even the CPU time of equal work differed by half from run to run, and the machine counts no instructions.
So they show where the time goes, and **none of them shows that an aim in seconds is met.** The month had 134 million rows and 300 listed sites. One site was down, and the hub had no other queries.

## Fifty readers

The hub does seven eighths of the work, and DuckDB's children the rest. Before the changes, the hub's samples were:

| share | for |
| --- | --- |
| 46% | reading and decoding one block of 4,096 rows for each hour. Zstd alone is 15% |
| 14% | adding up 300 sites' coverage for each of 720 hours |
| 7% | the last hour's finals, which are not sorted yet |
| 6% | finding the archives and their blocks |
| 4% | encoding the rows again for the child |

Three changes were made, and measured only together:

- Rows were encoded with all ten columns, of which three are constant and three repeat another. Now they are encoded as a stored block is, and `AnswersLayout.blockOf` makes the rest without decoding.
- The filter's loop looked at every column of every row. It now goes from one run of equal keys to the next.
- A block is unpacked only up to the last row that passes, in loops without a branch.

| CPU seconds of three warm rounds | the hub | its children | ratio |
| --- | --- | --- | --- |
| before | 17.1, 15.5, 15.1 | 2.4, 2.1, 2.0 | 7.3, 7.3, 7.6 |
| after, on a machine that had got slower | 15.6, 19.4, 19.9 | 2.3, 3.3, 3.6 | 6.7, 5.9, 5.6 |

The raw times show no gain. The children's work is unchanged, and measured against it the hub saves about a sixth. An earlier pair of runs gave 25.7 and 24.0 s before, and 19.4 and 23.8 s after, the last with the profiler on.
At 17 s in all, eight cores would need 2.1 s. The first round after a start costs twice as much, for compiling and for starting children.

What is left is flat. Blocks of fewer rows would need a new format, and coverage that readers share would need a cache.

## Billing

| CPU seconds | the hub's child | the hub, with its idle work | DuckDB over Parquet |
| --- | --- | --- | --- |
| before, and with the changes above, at different times | 77.7, 54.5; 92.6 | 9.4, 6.1; 13.8 | not run beside them |
| with the allocator's setting below, in one run with its yardstick | 58.6 | 7.8 | 41.8 |

That run took 59 s against 30 s. The child yields its cores to every other process, so on a busy machine the clock overstates the gap.

Decoding and the JVM take 12 to 20% of the child. The other causes were tried one by one over six days of Parquet, twice each, against 8.6 and 9.4 s of CPU:

| Parquet, but | CPU seconds | why the hub cannot avoid it |
| --- | --- | --- |
| sums are HUGEINT | 9.5, 9.8 | It is the column's type, which keeps a user's arithmetic from overflowing |
| texts arrive flat, by an expression that costs something itself | 8.7, 10.2 | A table function cannot hand over a dictionary |
| no statistics | 9.1, 9.9 | Nor statistics |

Each is worth about 5 to 8%, which is near the noise. No one cause explains the gap.

**Tried and dropped.** With `DUCKDB_JE_MALLOC_CONF=dirty_decay_ms:-1,muzzy_decay_ms:-1`, the large child keeps the pages that it frees. The kernel's share of its time fell from 20% to 13%, but its resident memory rose from 4.7 to 6.4 GB,
and what counts against its limit from 7.7 to 8.1 GB. A question that just fits would then fail. `thp:always` is refused by DuckDB's allocator on this machine, which may be why huge pages once gained nothing.

## `query apply`

`bin/skycube query-folder` is new. With five nodes on the three cores, 10,000 rules took 313 s to add, and 24 to 25 s unchanged, which a quiet machine has done in 3.4 s. That run was cut off by its time limit before the last check.

The compilers took 40% of the hub's CPU in the first half. Its own thread took about 26 s for 10,000 checks and 5,000 additions, and no part of that stood out. Later, most of it went on running the rules that were already added. Nothing was changed. Two small leads:

- A query is compiled about eight times on its way in. That is 16% of the samples of the hub's thread, two thirds of it in `CatalogWriter.refusalOfConditions`.
- `Alerting.readQueries` goes through all queries at each change of the catalog, which is 5%.

## The other aims

A killed hub was healthy again after 17 s, and its first start with the month's single finals took 28 s. The store had 772 MB, and Parquet 738 MB. The burn rates were not measured again.
