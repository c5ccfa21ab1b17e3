# Slow receipts made punctual producers' records late

Area: ingest and the site's log.

**How it showed.** The independent check of freshness sent a burst of 640,000 records to a site with 60 costly views, on three cores.
Four steady producers waited up to 30 s for their receipts, and 9,224 records that they gathered meanwhile were booked late.

**Cause.** Since [a cube that is behind delays the receipts](first-minute.md), the site itself can keep a producer waiting. But a producer
lost its hold on the seal after 15 s in which it was not heard, or did not gain on the clock, whatever the reason.

**Fix.** The `Sealer` notices when an entry has been committed for half a second and is not yet applied. That time does not count as a
producer's silence, and it renews the hold of one that is behind. This ends once a producer has got no further for two minutes, so that one which has
stopped cannot hold the seal through a whole overload.

The independent attempt to break that found that a producer then had 15 s to make up all its delay. Now gaining on the clock is enough, as for any backlog.
It also found that a producer which began meanwhile held nothing, since its first batch looked old. Such a batch now holds the seal, once it has been applied.

**Cost.** Under overload, finals come later instead of records being booked late. A burst still delayed all of the site's receipts, which was [mended later](burst-withholds-receipts.md).

**Test.** `SealPolicyTest.aProducerThatWaitsForItsReceiptHoldsTheSealMeanwhile`, and the two after it.
