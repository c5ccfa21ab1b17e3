# Three ways in which an answer was silently not the one asked for

Area: the hub.

## SQL that DuckDB reads otherwise

Five texts were known to give finals that differ from DuckDB's. To find their relatives, `SpellingsAgainstDuckDbTest` puts odd
numbers, names, comments and strings into every clause, and compares the rows to the last bit wherever both sides accept
the text. The random test had missed all this, since it writes ordinary literals and allows four last places. It found
four more causes:

- DuckDB ends the text at a NUL, even inside a comment.
- It folds only ASCII letters, whereas Java took the alias `ſtatus` for the column `status`.
- It replaces unusual spaces in a pass that does not know `/* */`, so a quote in a comment changes a later literal.
- It turns a decimal of over 53 bits into a double in two parts.

Spellings are refused, since nobody needs them and the parser is to be replaced. Rounding is followed (`DecimalCast`),
since a sum times an ordinary decimal reaches 53 bits. Texts that only DuckDB refuses are still accepted.

## Scrapes

A scrape had the first 1,000 rows by name. Refusing a larger answer would let a flood of new domains turn off every alert,
and sending any number of rows would let it exhaust the hub's heap. So a scrape has up to 100,000 rows within a bound on its
length, and counts the rest in a gauge that a shipped rule alerts on.

## The locale

The JVM decodes arguments, the environment and file names by the locale, before `main` runs. Reading `/proc/self/cmdline`
would mend the arguments alone, so the launcher sets `LC_ALL=C.UTF-8`. `Main` refuses an argument that holds U+FFFD, which
covers other encodings and a system without that locale.
