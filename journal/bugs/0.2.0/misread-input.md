# Input that was read as something else

Area: the shipper and formats.

**The problem.** A trial with real files and requests found three ways in which input changed its meaning without a word.

- YAML: `region: *eu` gave `eu`, `no` gave `false`, `010` gave `8` and `1.10` gave `1.1`. A second document was passed over, and so was
  the first of two equal keys in a query's file.
- An unknown URL parameter was ignored, so `/v1/records?…&status=502` returned every record.
- A CSV cell that began with `=` ran as a formula. That was documented, which is no fix: paths come from strangers.

## YAML

| option | outcome |
| --- | --- |
| Keep Jackson's YAML module, and watch its tokens for aliases and odd scalars | Rejected unbuilt. It is a detector of our own around a parser that does not resolve aliases at all. |
| snakeyaml-engine with the core schema | `no` and `ON` are text in YAML 1.2, but `010` and `1.10` are still numbers. |
| The same with the failsafe schema | Everything is text, also `null`, which a topology that a program wrote as JSON uses for "not set". |
| **The core schema, with booleans and numbers built as the text that was typed** | Chosen. Every setting was already read from its text, so only `flag` had to change. |

The library refuses second documents and repeated keys, and reads a byte order mark. A wrong guess: that it would also refuse an alias
within its own anchor. It builds the cycle, and converting that to a tree failed the test that expected a message. Writing it as JSON meets Jackson's
limit on depth instead.

## URL parameters

The first idea was to note which parameters a handler has read, and refuse the rest afterwards. By then a `DELETE` has taken effect. So each
route lists its parameters, and the dispatcher checks them after the token and before the handler. A parameter that is given twice is refused too,
since only its first value was obeyed.

## CSV

Quotes do not stop a spreadsheet from running a cell; a leading apostrophe does. It is also put before text whose apostrophes are followed by a formula, so
that a program can always take it off. Numbers are not text, and keep their sign. A lone `-`, which logs write for a missing value, is left alone.
