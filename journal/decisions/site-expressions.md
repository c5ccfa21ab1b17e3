# Expressions at the sites

Area: SQL.

## The problem

A top list by `regexp_replace(client_ip, …)` sent every address, since only the hub could tell which belong together. A percentile over such groups sent every value too.
An expression can take any time, and must delay neither a receipt nor another query.

## The options

| option | verdict |
| --- | --- |
| A computed column in the `Aggregator` | The live totals have one turn for all views, so one slow expression holds up all, and then the receipts. Not built |
| A second cube for such views | It needs its own panes, copies, retained totals and roll-up, and an endless expression would keep records from expiring. Not built |
| Total a plain *source* view by the expression's columns, and project its cuts and loads (chosen) | Nothing that is stored or copied knows of expressions, followers need no DuckDB, and the roll-up still serves expired spans. Sites total as many keys as before |

A key crosses as text that sorts as its value does, so ties in a top list fall as in DuckDB. The hub's SQL decodes it.

## Keeping up with the cuts

A report must be true for its cut's position, and working out 5 s of keys takes too long to wait for. So a cut may leave a view *behind*, which the uplink treats as not due.

- **The first try waited ever longer between the cuts that such a view asks for,** to spare the others. That gave each cut more to work out than the last. In one of two runs at 60,000 records a second,
  the view was not reported for a whole minute. Its finals were right.
- Now a view asks for a cut as soon as it is idle. Each round is then shorter than the last by the share of a core that it needs, down to the 200 ms between cuts, and a cut waits 250 ms for that.

## Measured

These are single runs, with all five nodes and the load on three cores, so the times are rough.

- A child takes 2.1 µs for a value of the expression above, of which 0.7 µs is loading it, and 2 ms for a call. So one expression keeps up with about 450,000 new values a second.
  An earlier trial through DuckDB's C interface was four times as quick as JDBC. That is the headroom.
- At 60,000 records a second from 1.2 million addresses, beside an endless expression, a plain count never lacked the site. The slowest receipt took 0.35 s, and 2.7 s when the leader was killed.
  The top list named the site as missing in one reading after the start and one after that kill, of twelve. A new leader must start a child and work out the open window again.
- Buffers without locks on the pipe to the child gained nothing: 35 to 40 ms for 16,384 values, against 33 to 43 ms, in three runs each.

## Bytes

The 24 standing questions of [outer-sql.md](outer-sql.md) ran together at one site, at 200,000 records a second, and each had its final. They took 3.7 MB a minute, where plain partials would take 34.7 MB.
The traffic repeated a million records, which favours the codec. A query's bytes are the hub's `bytes_per_minute`, which shares out each frame by its cells, so the figures of the smallest queries are too low.

| question | bytes a minute | plain partials |
| --- | ---: | ---: |
| every domain and path | 2,980,000 | 8,600,000 |
| the 20 slowest domains, with a percentile | 597,000 | 21,076,000 |
| 100 pairs of method and address | 92,000 | 1,544,000 |
| the 50 largest subnets, by a regular expression and a lookup | 1,150 | 80,400 |
| the 20 largest subnets | 76 | 4,540 |
| the worst of the other 19 | 1,750 | 11,800 |

A later run took 3.5 MB a minute, with 1.3 million records repeated. Its plain partials were one slice's groups as sorted CSV under zstd, times twelve, and had a percentile as buckets of 2.5%.
No question cost more than those, and nine of the ten top lists took 3.1% or less. **The 20 slowest domains took 530,038 bytes of 3,758,604, which is 14% and misses the aim of a tenth.** I have not looked for the cause.

## A wrong answer from an inlined lookup

`InlinedLookups` looked for second partners only when it wrote out one of the lookup's columns. A query with a LIMIT that used none of them lost its join, so a record with two partners counted once, in finals too.
That was on the trunk for 50 minutes, from b333d44b. `RandomSqlUnderFaultsTest` found it, in two runs of two. The unit oracle had missed it, because its only lookup with repeated keys had no version and was never inlined.
A standing query keeps its cut, so one of that form from those builds must be registered again.

## The details in release 0.4

**Which expressions the hub works out.**

- A part may have 8 such expressions, and one token's standing queries together 32 different ones, or fewer beside other tokens. A query beyond that is still taken: the hub works its expressions out, and `explain` warns of that.
- The hub also works out the expressions that read a time or a lookup, or that give a list, struct or interval. It does so for those that read no text and no measure, unless a top list or a percentile needs them at the sites.
