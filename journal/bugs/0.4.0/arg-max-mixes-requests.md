# Several `arg_max` named a request that nobody made

Area: SQL.

**Found** by an independent comparison with DuckDB (`arg-max-mixes-requests`, `row-value-loses-members`). Twelve requests tied at a timeout, and the domain, path and status came from three of them. The way round it, `arg_max((domain, path), …)`, gave only the path.

**Causes.** Each call had a part of its own, and broke its tie alone. And `JdbcValues` wrote a row through a map, in which all members have the empty name.

**Fix.** Calls with one `RecordRanking` share a part. Without GROUP BY their top lists are grouped by all their values, so one order breaks the tie. A row is written as a JSON array. An infinite time, which came out as a far year, is null.

**Cost.** With GROUP BY, the combinations of those values cross the links, and not each column's alone. Finals that are stored already lack the members for good, and until both hubs are upgraded the older one still drops them.

**Tests.** `TiedRecordsTest`, `DuckDbPoolTest`.
