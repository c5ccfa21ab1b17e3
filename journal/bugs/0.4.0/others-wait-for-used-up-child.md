# One customer's stopped queries left the others to start new children

Area: SQL.

**Found** by the outside script `slow-queries-hold-up-pages`. Beside 16 slow queries of one token, a rule with a lookup paged after 7, 4, 17, 12 and 10 s, where 15 s are promised.
Release 0.3 took 12 to 13 s on the same three cores. On cores that several clusters shared, it was 61 to 85 s.

**Cause.** [The token's share](../0.3.0/slow-queries-hold-up-pages.md) leaves one of four children to the others. But a child is killed when its statement is stopped, and the token's place was free at once.
Its next query so took the idle child, and the operator's rule waited for a new one to start, beside three busy children. The 85 s were not traced. A cold child probably missed its own limit, which suspends a query for a minute.

**Fix.** A session that uses its child up has the next one started, and keeps its owner's place until that is ready. Large scans had such an early start already, as a special case, which is gone.
The five pages then took 1 s each. Each figure is of one run, on a shared machine.

**Cost.** An owner whose places are all taken waits for that start within its time limit. Before, a start did not count against the limit.

**Test.** `DuckDbPoolTest.anOwnerWhoUsesChildrenUpLeavesTheOthersTheirRunningChild`.
