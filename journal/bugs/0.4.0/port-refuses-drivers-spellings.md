# The PostgreSQL port refused some statements that drivers write

Area: SQL.

**Found** by an independent test of four drivers. psycopg2's empty list and `status = ANY('{200,404}')` were refused with a message about UNNEST. asyncpg's pools failed on `pg_advisory_unlock_all`, and SQLAlchemy on `to_regtype`.

**Cause.** The port read an array's text only as a parameter, and lacked those two functions and `CLOSE ALL`.

**Fix.** Such an array becomes an IN list, and the three are answered. The drivers themselves were not run again.

**Cost.** None.

**Tests.** `DialectTest`, `DriverTest`.
