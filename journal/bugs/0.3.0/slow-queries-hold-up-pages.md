# One customer's slow standing queries made pages late

Area: security.

**Found** by an independent test of alerts. Beside 16 slow queries of one token, a rule with a lookup paged after up to 36 s.

**Cause.** All standing queries shared four children in the order of their arrival, and each slow one held its child for 10 s.

**Fix.** `OuterEvaluator` opens a session in the [share](../../decisions/token-shares.md) of the query's owner. One owner's queries so run on three children at most.

**Tests.** `DuckDbPoolTest.oneOwnerLeavesAChildForTheNext` and `SharedCapacityTest`.
