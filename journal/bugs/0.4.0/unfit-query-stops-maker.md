# A query that no longer compiles stopped the hub at its next final

Area: the hub.

Found by a review of the code, and not shown on processes.

**Cause.** The hub suspends such a query. But `OuterFinalsMaker` compiled it too, outside any guard, and an exception that ends a thread stops the process.

**Fix.** It leaves that query out of its index. That costs nothing.

**Test.** `UnfitOuterSqlTest`.
