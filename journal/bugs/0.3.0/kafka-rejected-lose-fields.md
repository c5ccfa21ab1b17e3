# Rejected records lost their `#Fields` line

Area: Kafka.

**Found** by an independent test of the Kafka source. Read from the rejected topic with a mended format, lines were saved with wrong values, or rejected again.

**Cause.** A header is no bad record, so it never reached that topic.

**Fix.** Each copy carries its partition's headers in `skycube-fields`. A header among the records would not do, since partitions share the topic and retention can delete it.
Headers are noted under any format, since a forgotten `--format` is the likeliest slip.
The first version also marked a record as having no header. A second test showed that this hid a header which had itself been rejected, for want of an `envelope`. Such a record now carries no mark.

**Test.** `PartitionFeedTest.aRejectedRecordIsLaterReadByItsOwnHeader`.
