# Casts at the PostgreSQL port rounded, and rows of parameters were refused

Area: clients and tests.

**Found by** an independent test of the port.

**How it showed.** `coalesce($1, 0.0)::numeric` kept three places. `(ts, bytes) > ($1, $2)` and `abs($1)` asked for a cast.

**Cause.** Only a cast directly on a parameter had PostgreSQL's meaning. In DuckDB, `numeric` has three places and `float` seven digits. A parameter within a row had no neighbour to take its type from.

**Fix.** `UnsizedNumberCasts` keeps a constant's digits, and makes any other value a double. `RowComparisons` spells a comparison of rows out by their members.

An independent test broke the first version three ways. `CAST(sum(bytes) * 0.00008 AS numeric)` took the last operand's type, and was 0. A double lost the tie in `round((…)::numeric, 2)`, so a value that is rounded next is now a decimal. It goes through its text, since a second test showed that the direct cast made `floor(avg(bytes)::numeric)` one too low. It has 12 places, since 15 kept the error of `58.0 / 200 * 100`.
And 300 pairs under IN became too many tests, so a long list of plain texts is left alone.

**Cost.** A computed value has 15 digits under `::numeric`, where PostgreSQL has all.

**Tests.** `ParametersTest`, and `parameters.txt` against a real PostgreSQL.
