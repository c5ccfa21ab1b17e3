# A rolling restart of the followers made a punctual producer's records late

Area: ingest and the site's log.

**How it showed.** The two followers were restarted 8.5 s apart. A producer that tried another node every 9 s met each while it was down, and reached the leader
after 18 s. All its records were late. The independent check of the promises found it.

**Cause.** `SealPolicy` allowed for two failed tries only after a lost quorum. Otherwise each failure had a hold of its own, which covers one try.

**Fix.** When a follower fails within 11 s after the other was away, seals run 22 s behind for 15 s, and known producers may be silent for 11 s more.
Failures that begin together count as one, since that is how a pause of the leader looks.

**Cost.** In such a restart some finals come up to 7 s later, or 11 s if a producer has just stopped.

**Tests.** `SealPolicyTest.aProducerMaySpendTenSecondsOnEachOfTwoFollowersThatFailInTurn`, and the one after it.
