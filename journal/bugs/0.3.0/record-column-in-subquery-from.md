# A record's column in a subquery's FROM clause was not bound

Area: clients and tests.

**Found by** comparing statements with DuckDB over the records.

**How it showed.** In `(SELECT … FROM (FROM owners WHERE price <= bytes))` or `EXISTS (FROM unnest(string_split(path, '/')))`, the name did not reach the record's column.

**Cause.** DuckDB cannot describe such a table by itself, so `NameScope` assumed that it hides every outer name.

**Fix.** Within a table, only the tables before it hide names. Its own columns are found with nulls in the places of the outer ones.

**Cost.** None.

**Test.** "A subquery's FROM names a column of the records" in `queries.sql`.
