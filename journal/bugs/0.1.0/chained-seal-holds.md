# Producers that lagged could keep a window open for over 30 s

Area: ingest and the site's log.

**How it showed.** An independent check suspected it by reading, and a test on a virtual clock confirmed it. While the seals were held anyway, a
new named producer that lagged by up to 17 s got a hold of 15 s from where it was. With one such after another, slices stayed open for 34 s after
their end, although nothing had failed.

**The cause.** A stranger's hold did not count what it already lagged.

**The fix.** A stranger's first hold is shorter by what it lags beyond 8 s and the lateness. If it gains on the clock it holds on as before, and
nothing changes during or after a failure.

**The cost.** A new producer that is 17 s behind has 8 s, not 15, to gain its first second before its backlog is booked late.

**The test.** `SealPolicyTest.aChainOfNewProducersThatAllLagKeepsNoSliceOpenForThirtySeconds`.
