# One budget for a connector's memory

Area: ingest and the site's log.

**The problem.** Memory was bounded for each file or partition. 80 archives, 150 logs or 128 partitions exhausted the supplied heaps.

**Kafka.** A share for each partition, with a seek back, was the suggestion. But Kafka's client keeps what it has fetched for a paused partition, up to 1 MB each, and a seek fetches it again.
So all partitions are paused together, at a bound on their sum. A poll gives 100 records, since nothing else bounds what it decompresses.

**Archives.** Closing the decompressor at each place that looks into a file would have been the fifth such call, and the next reader would forget it. `DecompressorBudget` closes the one that was used longest ago.
By itself that could starve a large archive, which is passed over in steps, so the file that is being read is spared. Aligning many archives in time would decompress each again for every batch, so that is done only while all fit the budget.

**Plain logs.** A share of one budget for each would give a busy log tiny batches beside a thousand quiet ones. They are merged by pieces instead, of which only offsets and times are kept.

**The cost.** Without a lease, the lines of many unsent archives are booked late.

**Runs,** once each, under the supplied units' heaps, on four busy cores and with only the JVM's quick compiler:

| case | result |
| --- | --- |
| 1,000 partitions, 2.5 million records under zstd, the site paused for 30 s | all done |
| 800 logs of 5 MB rotated, a quarter each with gzip, zstd, `xz -9` and bzip2 | done in 52 s |
| 200 such archives, all unread | done in 80 s |
| 1,500 plain logs, each 2 MB behind | no exit, but only 22% sent when it was stopped after 400 s. Each batch looks into every log that is behind |

Later runs, on three cores that were shared with other tests:

| case | result |
| --- | --- |
| The 1,500 logs again, no longer searching a log whose next line is too new | all 3 million lines saved once, in 922 s |
| 1,000 partitions, 1.5 million records under gzip, the site paused for 30 s | all done |
| 128 partitions, 1.28 million records, under lz4 and under snappy, with the same pause | all done |
