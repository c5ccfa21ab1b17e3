# One customer's slow questions kept the operator out

Area: security.

**Found** by an independent test of tokens. With six slow questions at a hub, or two at a site node, the operator's small question and new query were 503 after 20 s.

**Cause.** `DuckDbPool` served sessions in the order of their arrival, whoever they were for.

**Fix.** Questions and cuts open their sessions through `DuckDbPool.shareOf`. [Shares](../../decisions/token-shares.md) has the rule and its cost.

**Tests.** `DuckDbPoolTest.oneOwnerLeavesAChildForTheNext` and `SharedCapacityTest`.
