# Reading log formats at a site's full rate

Area: ingest and the site's log.

A site spent 19,150 ns on each of nginx's lines, against 3,800 on a line of JSON, so four cores could not take 200,000 a second. Each line met two
regular expressions through a wrapper that counted reads, a `BigDecimal` for each number, another expression for its time, and then the careful JSON parser.
Each request also compiled its format anew.

## Options

| design | verdict |
| --- | --- |
| A hand-written reader for each layout | An earlier experiment for nginx alone reached 4,650 ns. Twelve such readers would repeat each format's rules, and leave users' own patterns slow |
| A library that matches bytes, such as Joni or RE2/J | Not measured. Their rules differ from Java's in possessive groups and lookaheads, which the stock formats use, and a retry must give the same bytes |
| **Compile Java's own syntax to a matcher over bytes, which declines what it cannot match alike** | Chosen. It serves nginx's layouts, the `regex` layouts, every `skip`, and times |

`QuickPattern` tries the same ways in the same order as `java.util.regex`. It asks that library which characters each class holds. It gains by tables in place of
predicates, by searching eight bytes at a time, and by leaving out tries that fail at their first character. For nginx it looks for a second way to match, in place of matching twice.
Java keeps what a lookahead or a possessive group captured, even after a later failure. The matcher declines those cases rather than copy the quirk.

JSON logs are scanned by the grammar that the site's own parser uses. Numbers, times and the mapping got faster in place, so they still exist once.
OTLP's reader was turned from callbacks into a pull reader, which both encodings share.

## Figures

Three runs of each release in turn, on a quiet machine of 32 cores. The nodes were a minute old, so the times include their compilers'. Only the count of records was checked.

```
bin/skycube site-cost --project OLD_OR_NEW --warm-up 32 --seconds 8 --ship nginx --ship-lines 3000000 --shipper-core 31 4 4,nginx 4,otlp 4,array
```

| ns a record, three nodes | 0.3.0 | now | aim |
| --- | ---: | ---: | ---: |
| lines of JSON, unchanged | 3,823, 3,700, 4,487 | 3,188, 4,239, 3,478 | |
| nginx | 19,147, 18,685, 19,236 | **5,710**, 6,652, 5,566 | 3,500 |
| OTLP, ten attributes | 7,175, 7,869, 8,473 | **5,529**, 6,094, 5,225 | 4,000 |
| `application/json` | 5,824, 6,236, 5,862 | 4,950, 5,339, 5,226 | |
| one shipper on one core, lines a second, with its start | 56,405, 54,261, 53,467 | 105,669, **109,174**, 109,799 | 250,000 |

**All three aims were missed.** The rest of a site's work was about 3,000 ns in these runs, which alone nearly fills the aim for nginx.

`bin/skycube intake --stock-formats` times the reading alone. Beside those runs it gave 1,900 to 2,700 ns a line for most formats, 3,400 for HAProxy, 3,700 for Varnish and 4,000
for Traefik's 722 bytes. On a core whose neighbour seemed idle, nginx took 1,300 to 1,600. The floor is about 400: a line of JSON of that length takes 300.

Of the steps, the matcher and the scanner together took nginx's reading to about 2,900 ns. Searching by words and remembering the last time took it to about 2,400. Those two figures are from a busy machine.
The profile is now flat: a quarter is matching, and 45% is the mapping, which still makes a string of each field.

A shipper's first 3 million lines cost a quarter for the compiler, a fifth for zstd, and under a fifth for the format. It compresses each line twice, raw and mapped, for its checkpoint.

## Checks

- `QuickPatternTest` compares 4,000 random expressions with Java's. Its first form hung, since Java itself takes hours on some of them.
- `QuickReadersTest` compares each quick reader with the plain one on damaged lines.
- Once, 150,000 damaged lines of each of the 13 stock formats were read by this build and by the one before the change. All 1.95 million results were equal.

One difference is intended: a JSON line with a number of over 1,000 digits, or a name of over 50,000 characters, in a member that nobody reads, now counts.
