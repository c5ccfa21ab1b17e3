# Kafka records were misread after retention had deleted their header

Area: Kafka.

**How it showed.** Values went into the wrong columns if the deleted `#Fields` record had only reordered them. [The earlier fix](../0.3.0/kafka-deleted-fields.md) left two cases: the rest of a killed member's batch, and a new group's first records.

**Fix.** A batch ends after each header that changes the columns. The headers that are committed with a batch then fit all its records, whichever of them Kafka deletes.
A member that has found no header, and has not seen the partition's first record, exits with 2 before it reads a record by a stock format's usual columns.

**Options for the second case.** Refusing at the start would also stop a group whose next record is a header, or JSON. Sending the records to the rejected topic would do so for ever in a stream that never has headers.
So it refuses at the first record that needs the guess, and the stored headers stay empty until then, so that a successor refuses too.

**Cost.** One more batch for each change of the columns, and one more pass over the records under a format with headers. A stream without headers needs its columns named if its group is new or deleted.
A batch that 0.3.0 has cut can still hold a header. Offsets are stored as before.

**Tests.** `PartitionFeedTest.aKilledMembersBatchIsReadByTheRightHeaderAlthoughKafkaHasDeletedIt` and `aNewGroupThatFindsNoHeaderInATrimmedPartitionStopsUntilTheColumnsAreNamed`.
The first replaces an expected failure, which made up a batch that no member cuts any more.
