# A store for history

Area: the hub.

## The problem

`answers.NAME` asked the hub's thread for every window, made objects of every row, and appended them to a table in DuckDB's child. That ran at 125,000 rows a second whatever the WHERE.
A month of 5,000 customers by the minute has 134 million rows, so billing would have taken 18 minutes and 20 GB, under limits of 60 s and 512 MiB. Each heading also listed its sites: 34 GB a day at
300 sites and 10,000 queries.

## The options

The figures are for that month, on three cores of a machine whose other cores were overloaded. They differ by a third from run to run.

| | bytes | one customer | billing | one old window |
| --- | --- | --- | --- | --- |
| Parquet by query and day, sorted by key, under DuckDB | 738 MB | 0.05 s | 9 to 13 s | 0.06 s in DuckDB, for each window again |
| an index over single finals | not built | | | |
| archives by plan and hour in the hub's store (chosen) | 839 MB, the whole store | 0.3 to 0.4 s | 18 to 24 s | 0.02 to 0.08 s, and then its hour is cached |

**The index was ruled out by arithmetic, and not measured.** A customer has a row in each window, so the best index still reads a part of each of 43,200 windows: 88 million rows, or 9 s at 100 ns each.
Every window repeats every key's text too. An index that holds the values is a second copy, and then the first can go: that is the archive.

**Parquet reads fastest, and lost on everything around the reading.** `ParquetHistory` in the lab keeps it, as the yardstick.

- A final is irreplaceable. In RocksDB, replacing singles by their archive is one atomic write, under the checksums, the gap check and the repair that the store has. The simulator's disk covers it too. Files need all of that anew.
- The child can open no file, by the kernel's limit. That would have had to go.
- A single window, a cursor and a copy for the other hub would each need a child, or a Parquet reader in the hub. A stream of a day would scan its file 1,440 times.
- 10,000 queries make 620,000 files in 62 days, unless the tiny ones stay in the store, which means two ways of doing everything.

So the libraries are RocksDB for lasting, zstd for entropy and DuckDB for all SQL. What is ours is the layout of a column (`ValueColumn`, `BytePlanes`), and the choice of blocks.

## Decisions within it

| choice | why | cost |
| --- | --- | --- |
| An hour, not a day | Finals expire by the hour. An hour sorts in the heap, and one window costs 20 ms | A customer's month reads 720 blocks, and the present hour is unsorted |
| The key with most values sorts first | A filter on it skips the most, and one on a key with few values needs much of the table anyway | Of two keys with many values, one skips little |
| The child pulls blocks through a table function | No limit on a table's size, only the needed columns cross, and the parent decides what a session can reach | DuckDB gets neither statistics nor dictionaries |
| Up to 3 million rows come window by window, in their own order | Both hubs give the same bytes, however far each has got with archiving | The hub decodes and encodes them |
| More go to one child with all cores | Billing groups 40 million steps, in 5 GB | Sums of doubles lose their last bit's determinism, but such questions failed before |
| The builder decodes its own blocks before the singles go | They are the only copy at this hub | A month takes 180 s of one core |
| Results of outer SQL are archived as a copy | Their originals are opaque to the hub | They are stored twice, beside their parts |
| `keep` is a stateless sweep by plan | A hold for each hour and query would be 96 million entries for 10,000 queries and 400 days | A deletion can lag by hours, or by days with thousands of kept queries. The 410 does not |

Migration is no code of its own: an earlier release's hours lack the mark that they are archived.

## What each change gained

| change | before | after |
| --- | --- | --- |
| a filter is asked once for each run of equal keys, its tree is flattened, and small results are read before a child is taken | one customer 0.9 s, 50 of them 13 s | 0.3 s and 5.7 s |
| batches of 512 KB, and a young generation of 128 MB in the large child | a sum over all 5.6 s | 2.9 s; Parquet takes 0.7 s |
| huge pages for DuckDB's allocator | 19% of billing in the kernel | 19%. Removed |

A planted bug that reverses an archived window's rows fails all eight odd seeds of 1 to 16, so the simulator's faults do meet archives.

## What is left

- **Billing takes 1.6 to 2 times Parquet's time, against a goal of 1.5.** On ten days it took 1.2 to 1.5 times. A profile gives decoding 5% of the child, and DuckDB 70%. The likely causes were not separated: sums are HUGEINT here and BIGINT in the
  files, texts arrive flat, and each large scan has a fresh process.
- A scan of no columns takes 45 µs for each vector. The profile suggests that the driver attaches its thread to the JVM for each call.
- Archives are copied in bulk, but the recovery then still looks up each window, 2,048 in a turn.
- The driver hands a table function vectors that are all null. Writing only their memory gave the right counts and no values.

## Room for what follows

`StoredHistory.find` takes any range of windows without the hub's thread, so a query over answers can read only what is new. `AnswersLayout` maps the table's columns to a plan's outputs,
and a replaced definition would have one for each plan. A token's condition on a group column is a `KeyFilter`, but it must then be exact, which today's need not be.

## The details in release 0.4

**Large scans.** A question gets a further second for each 400,000 stored rows that it reads, but `skycube sql` waits only 25 s beyond its `--timeout`. Those that scan over 3 million take turns in one process, which has all cores at a low priority, and half of the
memory that the hub's heap leaves. There a sum of doubles can differ in its last bits from run to run, and `list` or `first` need an ORDER BY. [The lab](../../lab/README.md#history) has the figures.
