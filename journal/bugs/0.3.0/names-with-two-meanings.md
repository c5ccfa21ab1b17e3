# A name with two meanings got the wrong one

Area: clients and tests.

**Found by** comparing 2,500 random statements, whose aliases reuse the columns' names, with DuckDB over the records. Both gave wrong rows in an exact answer.

| how it showed | cause | fix |
| --- | --- | --- |
| `SELECT status AS s, count(*) AS status … GROUP BY ALL HAVING status > 100` tested the column | a name in HAVING was the column if its spelled-out value was a group | as in DuckDB, that takes a GROUP BY of that very column |
| In `path -> path \|\| r.path`, both were the parameter | a site's expression names columns without their table | such a parameter is renamed |

**Cost.** None.

**Test.** "An alias or a lambda's parameter has a column's name" in `queries.sql`.

Two differences stay. A grouped expression that HAVING repeats is that group, as in PostgreSQL, where DuckDB reads an alias within it. Under GROUP BY ALL, DuckDB also groups by the columns behind an alias in HAVING, and so gives one group as several rows. Skycube gives one.
