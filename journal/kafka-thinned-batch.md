# Kafka removed records of a batch that was under way

**Found** by an independent test of the Kafka source. After retention, none of the batch's 10 bad records was kept. After compaction every member stopped, and its advice saved 49 of 50 records twice.

**Cause.** The site repeats a receipt only for the same body. And a member could not tell compaction from a changed format or from lost records.

**Fix.** The offset's metadata has the batch's number of records. If a compacted topic gives fewer, or retention has cut the batch, the member judges the rest by the format and by the site's own parser, and logs an error.
A gap in the offsets would not do as the sign, since transactions leave gaps too.

**What remains.** A record that was rejected only for its time may look good by now. The site keeps no list of a batch's bad lines without its body, so it cannot tell either. Keeping every record would save the good ones twice when the rejected topic is read.

**Test.** `PartitionFeedTest.aSavedBatchOfWhichKafkaHasRemovedARecordIsPassedAndItsMisfitsAreKept`.
