# The PostgreSQL port

Area: SQL.

## The problem

No dashboard could connect. Nearly all of them speak PostgreSQL's protocol, and no Java library has its server side, so it is written here.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Threads | a selector, or a virtual thread for each connection | Threads. The protocol is one request after another, and a deadline for each read and write bounds them. |
| Parameters | bind them in DuckDB, or write them into the text | Into the text, as quoted constants. The cutter must see a value to send it to the sites as a filter. `FuzzTest` checks that a value stays one token. |
| The catalog | DuckDB's own `pg_catalog`; recognising each client's statements; small tables of our own | Our own. DuckDB's lacks most of what psql and pgJDBC name, and recognised texts break with each client's release. |
| Where catalog statements run | the questions' children, or a child of their own | Their own. Those statements skip the cutter, and a child keeps lookups between sessions. DuckDB's `query()` takes only one SELECT, so they change nothing there. |
| The type of `ts` | `timestamptz` or `timestamp` | `timestamp`, as in the SQL's meaning. The price is that drivers apply their machine's zone, as they do for any such column. |
| Transactions after an error | abort them as PostgreSQL does, or go on | Go on. Nothing is written, so there is nothing to protect. |

## What is still a guess

A statement that names a kind of object that never exists here, such as `pg_index`, gets no rows without being run. That is right for every such statement of psql, pgJDBC, Superset and Grafana that I saw.
It is wrong for one that counts those objects, or joins them optionally.

A prepared statement is described with made-up values, before its own are known. Later values are written in the described types, and one that does not fit is an error.

## The details in release 0.4

**What was tried with each client.**

| client | what was tried |
| --- | --- |
| psql 15 | questions, Ctrl-C, `\dt`, `\d`, `\d+`, `\dn`, `\du` and `\l` |
| pgJDBC 42.7 | simple and prepared statements, text and binary values, cursors, cancelling, and the lists of schemas, tables and columns |
| node-postgres 8 | questions with parameters |
| Superset 4.1 | as a PostgreSQL database: browsing, SQL Lab, data sets and charts, through its API |
| Grafana | only statements of the forms that its PostgreSQL data source sends, and not Grafana itself |
