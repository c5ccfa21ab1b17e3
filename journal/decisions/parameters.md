# What a parameter means

Area: SQL.

## The problem

Sites filter only by values that the SQL spells out, so the port writes each parameter into the text. It then meant whatever DuckDB made of that text.
That gave [rounded fractions](../bugs/0.3.0/fraction-parameter-is-rounded.md), [other arrays](../bugs/0.3.0/array-parameter-changes-meaning.md) and [statements that failed at their fifth run](../bugs/0.3.0/prepared-fails-at-fifth-run.md).

The hard case is 0.5 with no type, which is how node-postgres sends both the number and the text. In quotes, DuckDB rounds it to the type of an integer beside it.
Without them, `domain = 1.5` also matches `1.50`.

## The options

| option | outcome |
| --- | --- |
| No quotes beside an arithmetic sign | Right, and kept. But it misses `HAVING sum(x) > $1`, `coalesce`, CASE and lists |
| Refuse such a value without a cast | It refuses what the manual offers, and the text `1.1` too |
| Bind it as VARCHAR, and see whether that fails | DuckDB casts both sides of `=` and IN without complaint |
| DuckDB's own types of prepared parameters | Of 15 statements, it gave them for 3 |
| Bind a marker in quotes, and read its cast from the plan (chosen) | It told the type in 10 of the 15. In the other 5 no text can be bound, which is an answer too |

`ParameterTypeResolver` does that in the catalog's child, over empty tables, and only for a statement with such a value. If one marker cannot be bound, it tries them one by one.
Our first version made one round of that, and took a text for a number while a later place still lacked its text.

**Cost.** Such a statement is bound once more. A named statement with a `numeric` parameter is described three times, once in its life.

## The comparison

`AgainstPostgresTest` runs 53 statements eight times each against PostgreSQL 15 and a hub, by node-postgres and by pgJDBC in four modes. After the three known bugs were mended, its first run found four more:

- the single round above;
- pgJDBC read a `numeric` as a double, 4.17e-309 for 897,627,900, since a column's type had changed after the only run that it had described;
- pgJDBC's simple mode writes `('0.0000001'::numeric)` into the text, which was 0, and `ALL((NULL))`, which was true;
- `= ANY([])`, our first form of an empty array, is a subquery, and so was refused for log lines.

A result's times still have only milliseconds. Hubs store rows in that form, and no record has more.

## The details in release 0.4

**Parameters and prepared statements.**

- **Parameters** may be text of any type, or binary numbers, texts, dates, times and intervals. An array needs a cast, except in `= ANY($1)` and `<> ALL($1)`. So does a `numeric` where a function takes only an integer.
  One without a type is a number beside numbers, and is never rounded. `$1::numeric` keeps up to 38 digits, but a fraction of 14 digits or more that spells a double is computed as one.
- **A prepared statement** keeps the types that its client was told of. A column that follows a `numeric` parameter is `numeric`. A run whose values do not fit those types is the error 42804; cast its parameters.
