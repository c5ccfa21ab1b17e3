# Where a Kafka partition stands when its group is gone

Area: ingest and the site's log.

**The problem.** Five losses had one source. A member took the site's newest sequence number for the truth whenever that differed from the group's offset. That number says nothing of a partition without a batch, of a batch of only bad records, or of where the newest batch began. It also cannot tell a deleted group from a broker that lost its tail.

| option | why not, or why |
| --- | --- |
| Refuse after every deleted group | The manual offers it |
| Read the lease's sequence number | A batch and an idle renewal give numbers that cannot be told apart, and the batch's start is overwritten |
| Let a 409 carry the first receipt | It changes what nodes send each other, and line numbers are of no use without the batch's start |
| Send batches without their lease | The site would then hold its seals by the records' times too |
| Marks, as the shipper has | They are a set of 50,000, which busy partitions would flush in minutes |
| **Two rising numbers for each partition, kept as the endings of leases that are never taken** | Chosen. The site stores such endings already, so no format changes |

They are the offset and the batch's end. Only if a batch was under way, and only for a group that has lost its offsets, does a member read the rejected topic, to learn whether that batch's transaction was committed. If not, it sends the batch again for its receipt.

The group commits each step before the site hears of it. So a site that is ahead of a member's own offset proves that Kafka has gone back, and the member stops.
A member that was paused sees the same when its successor has overtaken it. Hence it stops only after Kafka has taken one more commit from it.

**The topic's id** is in the offset's metadata. Leaving the metadata alone was tried on paper first, for the sake of roll-backs, but a commit that lands just after the topic is made anew could then never be recognised.
The epoch is there too, and not in Kafka's own field, because a consumer that reads too high an epoch from there ignores its brokers' metadata.

**The cost.** Each batch takes two more small requests to the site, and each commit one question to a broker. The rate was not measured again. Release 0.2.0 refuses an offset that this one left with a batch under way.
A site of 0.2.0 does not tell the numbers, so a member [searches for the last batch](../bugs/0.3.0/kafka-old-group-deleted.md).

**A first version** had one number, which was odd while a batch was under way. A successor then cut that batch anew, so the dead member's could still land beside it.

**A run** of that version had two members and twelve faults: members were killed, stopped and paused, the broker killed and paused, and site nodes paused. 48,720 good and 2,436 bad records were each saved or kept once.
One partition's folder was then put back by 500 records, and the member named the offset of the loss.
