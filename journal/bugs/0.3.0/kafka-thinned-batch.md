# Kafka removed records of a batch that was under way

Area: clients and tests.

**Found** by an independent test of the Kafka source. After retention, none of the batch's 10 bad records was kept. After compaction every member stopped, and its advice saved 49 of 50 records twice.

**Cause.** The site repeats a receipt only for the same body. And a member could not tell compaction from a changed format or from lost records.

**Fix.** The offset's metadata has the batch's number of records. If a compacted topic gives fewer, or retention has cut the batch, the member asks the site about the rest.
A gap in the offsets would not do as the sign, since transactions leave gaps too.

| who judges the rest | verdict |
| --- | --- |
| Nobody: all are kept | The good ones would be saved twice when the rejected topic is read |
| The member, with the site's parser | The first fix. A record that was rejected only for its time may look good by now, and was lost |
| **The site, by the clock and schema that it has stored with the receipt** | Chosen. Its 409 lists the bad lines. No stored format changes, and a node of 0.2.0 ignores the bytes that its leader adds |

An independent test broke that twice. A successor with a mended format lost 135 records, so the metadata now has a hash of the format. And when the batch's `#Fields` record was gone, 270 saved records
were kept as rejected, so the site gives no verdict on a body with more good or more bad lines than the saved one. The member stops in both cases.

**Cost.** A binary batch that gets 409 is sent once more, as lines. With a site of 0.2.0 the member stops.

**Tests.** `ResentBatchTest.aPartOfASavedBatchIsToldWhichOfItsLinesWereBadThen` and `PartitionFeedTest.aSavedBatchOfWhichKafkaHasRemovedARecordIsPassedAndItsBadRecordsAreKept`.
