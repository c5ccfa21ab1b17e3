# One gate before DuckDB

Area: SQL.

## The problem

An independent test of tokens found two bugs, both with a `read` token that has a condition.

- `SELECT * FROM pg_namespace, enable_logging('QueryLog', storage = 'stdout')` ended a hub. The child wrote its log into the pipe, and the hub took four letters for a length.
- With the log in memory, `duckdb_logs()` showed the token the operators' later statements.

A statement that named PostgreSQL's catalog skipped `Normalizer`, which had the only list of table functions. The wrong belief was that one SELECT cannot change a child.

Reading `Normalizer` for the same mistake showed two more holes, which needed no PostgreSQL port.

- It took a recursive query's name for that query on both sides of the UNION. On the left DuckDB means the table of that name. It also matched `"_staging.t0"` with `_staging.t0`.
  So `WITH RECURSIVE "_staging.t0" AS (FROM _staging.t0 UNION …)` got past it to the lookups that a child keeps for other tokens.
- The user's own text is described before it is cut, with `try` as written. DuckDB computes constants while it binds, and a lambda gives such a constant many rows. So [the write beyond a buffer](try-corrupts-memory.md) was within reach. We did not see it crash a child that way.

## The options

| option | verdict |
| --- | --- |
| Look for the names among the port's tokens | Two lexers must then agree on every text. It would close neither of the other holes |
| Send catalog statements through `Normalizer` | It keeps a check that each new caller can forget, and its scopes were wrong |
| A new child for each session | A second for each `\dt`, and the pipe would still be trusted |
| Check in the child, on DuckDB's own tree (chosen) | No caller can go round it, and the tree lies on the child's heap |

## The fix

`StatementGate` sees every query of every session. It admits one SELECT or DESCRIBE, the listed table functions, and the tables that this session has made or that WITH has in scope.
It refuses the functions that change the process or tell of it. `Normalizer` uses the same two lists, and stays only for its better messages.
`TryGuard` puts a macro in the place of any `try` that is not yet guarded, so the catalog's ban on `try` is gone.

The parent checks each length and each leading byte of a reply, and ends a child that sends nonsense. An error's message is cut at 8,000 characters.

**Cost.** Each query is parsed once more. Catalog statements no longer reach DuckDB's own views; the three that stood in for PostgreSQL's are now among the port's tables.

## Tests

`StatementGateTest`, which also goes through all of DuckDB's table functions and volatile functions; `ProtocolTest` of the module `duckdb`;
`DriverTest.aRefusalLeavesTheSessionUsable`; and `RefusalsTest.aRecursiveQuerysNameHidesNoTableOfTheChild`.
