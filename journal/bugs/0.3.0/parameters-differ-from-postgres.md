# More parameters that meant something else than in PostgreSQL

Area: SQL.

**Found** by an independent comparison of [the port's parameters](../../decisions/parameters.md) with PostgreSQL 15, and by some 90 more statements that we ran against both. All but the `real` were in 0.2.0 too.

| it showed as | cause | fix |
| --- | --- | --- |
| 0.00008 was 0 under `::text::numeric`, `::"numeric"` and `DISTINCT ($1)::numeric` | Only one cast, in one spelling, counted as the parameter's. Any other was DuckDB's, with three places | `ParameterUse` reads casts and parentheses by a small grammar, and `ParameterCasts` applies them in turn |
| `lag(sum(bytes), 1, $1)` with 0.5 gave 1 | DuckDB casts the default to the first argument's type | `LagDefaults` gives that argument the type of both |
| `$1::char(3)` did not cut, and `> ALL(?)` was true of a null in pgJDBC's simple mode | The fixes for `varchar` and for bound values missed these forms | They cover them |
| The zone `BST` was five hours off, and `UTC+3` six | DuckDB takes abbreviations for ICU's places, and PostgreSQL for fixed offsets. Their signs differ too | `TimeZoneTexts` refuses such a zone |
| `SELECT $1::real` gave 0.10000000149 | Every real was made a double, as PostgreSQL does beside other numbers | One that is a whole column, or is cast again, stays a real |
| pgJDBC's `setDate` was refused beside `ts` | It sends `2027-01-08 +09` with no type, which DuckDB cannot read. The offset counts only beside a `timestamptz` | The marker that tells a fraction's type now tells this one's |
| `percentile_disc($1)` with 1 was refused | A whole number stayed in quotes | It is a number there |

**What we did not do.**
- To translate zones would need PostgreSQL's table of abbreviations, which each server can change.
- To widen a real only beside an operator would leave `sum(bytes) * coalesce($1::real, 1)` with seven digits. As it is, a product of two reals has more digits than PostgreSQL's.
- `(ts, bytes) > ($1, $2)` and `abs($1)` with untyped whole numbers stay errors that ask for a cast. No text can be bound there, so the marker cannot tell a type.
- What the SQL itself spells out keeps DuckDB's meaning, as at `/v1/sql`.

**Cost.** A statement with such a date is bound once more. An abbreviated zone in a parameter is now the error 22023, unless both agree on it, as on UTC, GMT and EST.

**Tests.** `ParametersTest`, and `AgainstPostgresTest`.
