# Records were read by an old header after Kafka had deleted the new one

Area: Kafka.

**Found** by reading, in an independent test of Kafka. If retention deleted an unread `#Fields` record that only reordered columns, later records had their values swapped.

**Fix.** A batch ends at such a gap, and the progress after it says that the columns are unknown. Records then go to the rejected topic until the next header.
A partition that has never had a header goes on as before.

**What lost.** Forgetting the header within a batch makes that batch differ from the one that a predecessor may have saved. Its records would be both saved and kept as
rejected. So the rest of a predecessor's unsaved batch is still read by the old header.

**Cost.** After a gap, the rest of one file is rejected even if its columns have not changed.

**Test.** `PartitionFeedTest.recordsThatFollowDeletedOnesAreNotReadByAnEarlierHeader`.
