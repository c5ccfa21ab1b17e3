# One token took all of a site's exports

Area: security.

**Found** by an independent test of tokens. A token held 12 slow exports, and the operator's was 429 at all three nodes.

**Cause.** `ExportApi` had four places for all tokens.

**Fix.** It has six, of which one token's [share](../../decisions/token-shares.md) is four. So up to two more cores of a node may serve exports.

**Tests.** `SharedCapacityTest` has the rule, and `ScopedTokenTest` holds four exports open at a real node.
