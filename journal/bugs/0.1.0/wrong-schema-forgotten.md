# A site forgot that its schema is wrong

Area: the shipper and formats.

**How it showed.** A site that had begun with a wrong schema refused batches once it heard a hub. Cut off again, and with a new
leader, it gave receipts for records that no hub can count. The independent check of the operators' procedures found it.

**Cause.** The reason was only in the leader's memory.

**Fix.** The leader commits it to the log, in `FleetNews`. Committing the hubs' fleet instead would stop the nodes, and the
operator needs them for an export.

**Cost.** A new command in the log, and version 8 of the checkpoint. Older ones are still read. An older release cannot read the new.

**Test.** `NodeSlipsTest.aSiteThatBeganCutOffWithAWrongSchemaGivesNoMoreReceiptsOnceItHearsAHub`, which now goes on through an election.
