# Rejected records lost their `#Fields` line

**Found** by an independent test of the Kafka source. Read from the rejected topic with a mended format, lines were saved with wrong values, or rejected again.

**Cause.** A header is no bad record, so it never reached that topic.

**Fix.** Each copy carries its partition's headers in `skycube-fields`. A header among the records would not do, since partitions share the topic and retention can delete it.
Headers are noted under any format, since a forgotten `--format` is the likeliest slip.

**Test.** `PartitionFeedTest.aRejectedRecordIsLaterReadByItsOwnHeader`.
