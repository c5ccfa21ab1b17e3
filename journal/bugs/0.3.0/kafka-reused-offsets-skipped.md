# Offsets that Kafka gave out again were skipped

Area: Kafka.

**Found** by an independent test of the Kafka source. After a broker's power cut, 1,000 of 3,000 new records were never saved.

**Cause.** No leader epoch was kept, and the site's higher number was trusted.

**Fix.** A member seeks with the epoch, and stops if the site is ahead of its own offset. That costs availability: an operator must start a new group. The project's tests cover the decision, and not a real broker's loss.

**Test.** `ProgressTest`.
