# Kafka, exactly once

Area: ingest and the site's log.

**The problem.** A site saves a batch once if a producer repeats the same number. A member that takes over a partition must therefore cut the same batch as the one that died, and a paused one must not send an overlapping batch later.

| option | why not, or why |
| --- | --- |
| Commit after the receipt | A crash in between saves the batch's records again, inside a longer one |
| The shipper's state folder | It does not move with a partition |
| Batches at fixed multiples of an offset | A quiet partition's last records would wait for ever |
| Ask the site for its newest offset, and go on from there | The predecessor's batch can land after the question. It needs a compare-and-set in the site's log, and so a new stored format |
| **Commit the batch's end first, as the offset's metadata** | Chosen. Kafka's generations fence the commit. One commit serves all partitions that are due, and also ends their last batches |

The question to the site is kept as well. It makes a deleted group, or offsets that were set back, cost nothing.

**Bad records.** Stopping at a run of them would block a partition on garbage, and logging them would let a wrong format use up a topic. They go to a topic of their own, in one transaction with the offsets.
Without the transaction a crash would copy them twice, and reading that topic later would count them twice.

**Leases.** One for the group would need a member that knows all partitions. One for each partition moves with it, and costs an idle partition a request every 2 s.
`currentLag` would spare the request for end offsets, but it stays at zero while a broker is away. `--once` ends the leases as an operator does, since giving one back uses up a number that the next batch may need.

**Failures.** After any failure at Kafka a member forgets all its partitions' state and reads the group's offsets again. So recovery from a failed commit is the same code as a takeover.

## Runs

`KafkaSourceTest` fails if the batch's end is not committed and the site's answer is ignored.
A longer run of it with three members had 36 random faults: members were killed, paused for up to 6 s and stopped, the broker was killed three times, and each site node once.
Of 236,416 records, 235,944 were saved once, none of them late, and the 472 bad ones were kept once.

**The rate** is in [the manual](../../docs/kafka.md#speed). An earlier run of 4 M records beside other work gave 208,000 a second for `json` and 131,000 for `envoy-json`, and was cut off before `envoy` had ended.
Only clean records reached the 200,000 that were wanted, on three cores that the broker and the site shared. No quiet, larger machine was tried.
A mapped line is written as JSON, compressed, decompressed and parsed again for the binary form. Mapping straight into a batch would save part of the 4.5 µs that clean records cost too. It was not built.

**A profile** showed that this second parse is only 5% of a member's CPU. In a loop over mapped lines, the JDK's date formatters took a fifth of the time, so dates are now read from their digits.
With that, and on four cores instead of three, one run gave 237,000 a second for `envoy-json` and 223,000 for `envoy`. Most of that gain is the fourth core: the CPU for a record fell from 12.6 to 10.1 µs,
and from 13.8 to 11.6. The runs were not in turn. Half as many records, under the profiler, gave 170,000 and 178,000. There, regular expressions were up to 28%, compiling 15 to 18%, and the collector 12 to 15%.

**TLS and SASL** worked as they were. But a wrong password at the start gave exit code 2, where the manual says 70.

**One run of `KafkaSourceTest` saw only the first 2 of 10 rejected records.** Its reader stopped at the last stable offset, which a killed member's open transaction holds back for 10 s or more.
That fits, since exactly those from before the kill were seen, but the broker's files were not kept. The reader now goes on to the topic's real end.

## The details in release 0.4

**Where a partition's lease stands.** The lease stands at the last time at which the partition ended where it has been read to.
So it waits for a writer's open transaction, for the end of a backlog, and while a replica in sync does not confirm the partition's leader.
Once it is behind by two thirds of the site's `producer_wait`, a second lease, ending in `-backlog`, follows the records' own times until the first has caught up. So a longer backlog still counts in its own windows.
A server's wrong clock can falsify those times, so the finals that are made after `producer_wait` have `silent_producers`.
