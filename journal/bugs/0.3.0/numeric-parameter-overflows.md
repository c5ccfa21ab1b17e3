# A numeric parameter overflowed

Area: SQL.

**Found** by an independent test of [the fix for parameters](../../decisions/parameters.md). `bytes < $1::numeric * 1024 * 1024 * 1024` counted no record.

**Cause.** The value was written without a cast, so DuckDB gave it the narrowest type. The product overflowed, and an expression that fails on a record is null.

**Fix.** A whole numeric is a HUGEINT, and a fraction a decimal of 19 digits or more, from which width DuckDB widens results. A long fraction that spells a double is one, since two of them leave a decimal only six whole digits.
The same test found four small faults, which are mended too: `($1)::numeric` had three places; an array outside ANY, a list of 3,000 integers, and `VALUES ('1.5'::float8), (…)` were refused.
So are three older ones: pgJDBC's simple mode rounded a text under `::numeric`, `$1::varchar(3)` did not cut, and `> ALL($1)` was true of a null.

**Test.** `ParametersTest`, and `AgainstPostgresTest`.
