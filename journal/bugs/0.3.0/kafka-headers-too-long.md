# Long headers would have stopped a Kafka member for good

Area: Kafka.

**Found** by reading the code, in an independent test of [the fix for headers](kafka-restart-forgets-fields.md). It was not shown on real processes.

**Cause.** A partition's headers are in its offset's metadata, of which a broker takes 4,096 characters. About eight of CloudFront's headers of different lengths fill that, and the member would exit with 70 at every start.

**Fix.** Such headers are left out. The next member searches the last million records for them, as after an offset that was set by hand.

**Test.** `ProgressTest.headersThatABrokerWouldRefuseAreLeftOut`.
