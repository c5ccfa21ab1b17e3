# A retirement within a drain stopped all finals

Area: the hub.

**Found** by an independent test of the operator's tools, `retirement-in-drain-stops-finals`. Of three sites one was drained and off, and another retired. No window became final.

**Cause.** The drain was checked against the voters of its day. The two that remained, and the witnesses among them, need the drained one.

**Fix.** A retired site stays a voter while the others would lack a quorum without the drained sites, by the same rule that refuses a drain.

**Cost.** The status calls it `retired` only when the drain has ended, so it must run until then.

**Test.** `DrainTest.aRetiredSiteVotesOnWhileADrainNeedsIt`.
