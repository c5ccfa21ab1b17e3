# Translating PostgreSQL's SQL at the port

Area: SQL.

## The problem

The port passed statements on to DuckDB with a few tokens respelled. An outside script found that `path ~ '^/video'` counted 0 for 575, and that `'BST'` was read as Bangladesh's time.
To find the rest, we listed the functions and operators that both systems have, wrote 646 expressions over them, and recorded PostgreSQL 15's values.
**201 gave another value at the port, without an error.** The list was written to find differences, so this is no rate for real statements.

Now 494 give PostgreSQL's value and 152 are errors. `DialectTest` checks both, so a refusal cannot spread unnoticed. With `-Dpostgres.url=jdbc:postgresql://…` it checks the recording against a real server.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| More rules over tokens | `a ~ b` needs the extent of both operands, and `/` their types. Three classes already guessed at those |
| Rewrite DuckDB's parsed tree | It has no types, and makes one function of `~` and SIMILAR TO. Each statement would need a child process twice more, and printing the tree renames columns |
| Refuse all but a list of agreeing functions | It would refuse `countif` and the rest of the documented SQL |
| **An own parser of expressions, with PostgreSQL's types** | Clauses stay flat lists, and unknown syntax is kept. A name's type comes from the tables and subqueries of its SELECT. Where it cannot be told, a division is refused |

One rule settles which meaning holds. What PostgreSQL accepts has its meaning. What it lacks has DuckDB's, and so has arithmetic on that. So `countif(…) / count(*)` is still a fraction, and `main.` before a function's name gives DuckDB's.

## Division of integers

Release 0.3 documented `count(*) / 60` as a fraction, and its dashboard used that. PostgreSQL truncates it. Either meaning silently gives somebody another number, and Grafana shows no NOTICE. So it is refused.
It is translated to `//` where no remainder is possible or wanted: `status / 100 = 5`, `x / 100 * 100`, `floor(a / b)` and `10000 / 1000`. Sites test the first as the range 500 to 599.

## `numeric`

DuckDB divides in doubles. A quotient of whole numbers is the nearest double, so its floor is right. Once it is computed on, it is not: `floor(29::numeric / 100 * 100)` was 28.
That is now refused under `floor`, `ceil`, `trunc`, `%` and `=`, and in any comparison that casts to `numeric`.

- Refusing every such comparison would have refused the cookbook's burn rate. So without a cast, `<` and `>` move the threshold by 10^-15 of itself. Then `1.0 / 3 * 3 >= 1` holds, as it does in arithmetic. In PostgreSQL it does not.
- For `round` and casts, the plan was to go through a text of 15 digits. That would move HAVING and LIMIT to the hub, so every group would cross. The argument is multiplied by 1 + 10^-15 instead, which `explain` shows to stay in the part. It can change a result's 16th digit.
- We first cast `count(*)::numeric` to `DECIMAL(38,0)`. `explain` showed that its HAVING then went to the hub. A part takes HUGEINT.

## What random expressions found

Three runs of 5,000, 12,000 and 12,000 random expressions over numbers and patterns were compared with a real PostgreSQL. They had 35, 12 and 3 wrong values, and were each followed by fixes:

- DuckDB rounds `greatest(sum(bytes) * 0.1, 0.25)` to the sum's places, and gives 0.3.
- `sum(bytes) % 0.1` is computed in doubles.
- The texts of computed numerics have other places.
- A split at `^` begins anew at each piece, and a repeated group captures another text.

One of the last three stays: a numeric that is cast to a double can differ in its 16th digit.

The comparison of the drivers with a real PostgreSQL happened to run on a whole minute, and showed that a time with a zone and no seconds was an error. It now gets its seconds, and two further expressions check that.

## What remains

- PostgreSQL takes a pattern's longest match, and RE2 the first. `RegularExpression` refuses the kinds in which we know them to differ. That is a rule of thumb, and no proof.
- Nulls' order, ties, division by zero and the place of a percentile are Skycube's own, by its promises. PostgreSQL takes the 8th of 100 values for 0.07, since it multiplies doubles.
- Where a value's type cannot be told, as for a name that two tables have with different types, `round` and a cast to an integer take DuckDB's rule for a tie.

## Cost

The package has about 2,400 lines, and replaces 370. An expression may nest 200 deep at the port, where it was about 300. A statement that reads a lookup or `answers` has the hub list its tables once.
