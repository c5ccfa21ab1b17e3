# A deleted Kafka group of 0.2.0 lost records

Area: clients and tests.

**Found** by an independent test of the upgrade, as five rejected records that were not kept. A script with a real broker then showed more: under `--start=end`, 10 good records of a quiet partition were skipped, 4 of 8 bad ones were not kept, and 2 were kept twice.

**Cause.** Release 0.2.0 leaves [no notes at the site](../../decisions/kafka-progress-at-site.md). So the group passed for new, and the end of the newest batch passed for all that was done.

**Fix.** The partitions' leases and batches show that the group is not new, and a lease's number tells where an idle partition stood. If the last word was a batch, its start is unknown:

| option | verdict |
| --- | --- |
| Refuse | The manual offers the deletion, and nothing would be kept |
| Keep what does not fit the format among the last 2 MiB | After a change of format it would keep saved records, which then count twice |
| Have the site tell the batch's length | It changes what nodes send each other, and a site of 0.2.0 cannot |
| **Send the batch again from each possible start** | Chosen. The site saves none, and repeats the receipt for the right one. If none fits, the member stops |

A record is not kept again if the rejected topic has its origin and value among its newest 200,000.

**Cost.** The search grows with the square of the batch. On three crowded cores, with only the JVM's quick compiler, a run with a batch of 54 records took 11 s, and one with 9,000 took 385 s.
Trying full batches and the starts of milliseconds first made that 8 s, in one run. A site of 0.2.0 tells no lease's number, so a partition without a saved record is read from its beginning.

**Tests.** `KafkaSourceTest.aDeletedGroupOfTheLastReleaseLosesNoRecordAndKeepsNoneTwice`, which fails without the fix, and `ProgressTest`.
