# Judging a run that no machine can hold

Area: tests and the lab.

All figures here come from one machine of 32 cores that was shared and overloaded (load 70 to 140), one
run each. They size the lab's tools. They are not Skycube's results.

## The problem

Sixty sites at 200,000 records/s make 720 million records a minute, about 90 GB as NDJSON. The plain
audit brings all records to one DuckDB and runs each query's own SQL. That is the most independent
check, and `bench` and the tests use it, but it ends at a few sites.

## What a site hands over

*Every group's totals* was the first idea, and was dropped on arithmetic, unbuilt: 50,000 names and some
400,000 distinct latencies are about a megabyte for each site and window under three queries, and one
flooded site has two million groups a minute. Sixty sites had to fit in 64 MB with their receipts.

*A fingerprint*, the sum of each group's hash times its value, adds up across sites in eight bytes. It
cannot check a ratio, a ranking or a percentile, and says nothing of where an answer is wrong. Unbuilt too.

*Testing the claim instead of finding the answer* is what we do. A site reads the first page of the hub's
final answer and keeps only what could refute it:

- for a percentile, how many values lie below, at and above the claimed ones;
- for a ranking, the claimed keys, its own leaders and a cap on the rest, which together prove it;
- for a long listing, the 200 keys with the least hashes. Below the least limit of any site, groups are
  whole everywhere. Unlike a fixed sampling rate, this stays small in a flood, and unlike a sample of the
  hub's rows, it finds rows that the hub left out.

One site at full rate, 400 queries, one minute audited (`share` with `--seconds 180 --queries 400 --audit
60+60`): 12,000,000 records became 100 kB in two minutes; 620 answers were checked whole and 16 by sample.
Three minutes of receipts took 17 kB. The price is that an error in one small group of a long listing
can pass. `AuditTest` holds the two steps against the one, and plants errors that both must find.

## Freshness without rows

A recording of 800 streams cannot keep their rows. The recorder checks regress as answers arrive and writes
only coverage: 0.4 MB for 51,000 answers in that run. The first draft took the end of the recording from its
last answer, so a hub that fell silent for good would have passed. Now the recorder writes its own end, and
a test has a hub that says nothing.

## Leaving no process behind

A shutdown hook does not run on SIGKILL, and Java cannot ask the kernel for a signal at its parent's death.
Each node therefore starts behind a shell that leaves a watcher reading a pipe from the parent, and then
becomes the node, so the pid that faults are sent to is the node's own. The demo, held to two cores by
`taskset`, was up in 30 s and used about one core and 2.2 to 2.5 GB in all.

## Light sites are not so light

We expected the records to be the cost, so totals are made once and played by all sites. That worked, and
left the uplinks: 60 of them with 400 queries took 4.5 cores, and on the default heap the process grew to
22 GB and was killed by the kernel. The same machine starved the hubs: a link loop ran for 36 s of 100 and
waited 36 s for a core. So light sites became an option of the run across machines instead of a command of
their own.

## The peer

`lab/flink` totals 5 s windows in Flink 2.3 SQL, and builds real Kafka batches of Avro under zstd. On one
minute of one site at full rate it shipped 19,004 kB, at 7.8 CPU-seconds per million records with start-up
and compilation included. The generator made those lines at 450 ns each, a tenth of a core at full rate.

## The audit across machines

Each site reads its own records for the audited span into DuckDB,
checks them against its receipts, and reduces them to mergeable totals. The observer compares the two
hubs' final answers whole and keeps part of them. `report` adds up the totals and compares.

- An answer of up to 200 groups is checked whole. For a percentile, sites count the values below, at
  and above the one that was claimed.
- A ranking by a count or sum is checked whole if the sites' own leaders, and the cap on all their
  other groups, prove it, as they do on skewed traffic.
- Any other answer is checked on its first 200 rows and on the groups whose keys have the least
  hashes, which also finds rows that are missing. The report counts these as checked by sample.
