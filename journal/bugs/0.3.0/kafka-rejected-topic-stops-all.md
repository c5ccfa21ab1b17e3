# A bad record that could not be kept stopped the reading

Area: Kafka.

**Found** by an independent test of the Kafka source. With the rejected topic deleted, or one record too large for it, the member tried for ever.

**Cause.** Every failure was taken for a passing one.

**Fix.** The topic is made again. Of a record that is too large, its place and beginning are kept, and the whole stays in its own topic. Other lasting refusals end the member with 70.

**Test.** `KafkaSourceTest`.
