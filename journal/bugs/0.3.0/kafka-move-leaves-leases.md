# A move to another site left leases behind

Area: Kafka.

**Found** by an independent test of the Kafka source. No final came after the move, and the member said nothing.

**Cause.** Only the old site's name is in the offset, and it was replaced silently.

**Fix.** A member that a retired site turns away ends its leases. After any other move it logs the command that ends each. It cannot do that itself: it would have to send its token to addresses that it read from Kafka. So those finals still wait for the operator.

**Test.** `KafkaSourceTest.aMemberThatHasMovedToAnotherSiteSaysHowToEndItsOldLease`.
