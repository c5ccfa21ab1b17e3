# Listings with the same keys send their counts once

Area: the link.

**Problem.** Six listings by domain that differ in a FILTER's constant took 2,011 kB a site-minute. `trial --account` showed the same 534,299 cells
in each, and 268 kB for the one whose filter hardly any record passes. So about 250 kB of each were the same counts. Merged by hand into one view they take 761.

## The options

| option | verdict |
| --- | --- |
| One view for all, as a [bundle](bundles.md) | It would also spare both ends five sets of keys. But a flood reaches every listing, which is the case that bundles leave out: a site would have to take a member out in mid-window. Not built |
| Code a table against one of the same frame | A frame ends at 100,000 cells, so six listings take two or three. And it would not serve other windows or refreshes |
| A sibling uses the first table's slots | Decoding would be cheaper. But a round takes the cheapest views first, so the one that paid for the counts goes last next time, and its successor would know no keys or rates |
| **A table names the recent tables whose sum or difference it is (chosen)** | Views, the catalog, caps and the hub's ledger know nothing of it. The encoder checks every cell, and the frame's digest covers the result |

The encoder finds the terms by a fingerprint that adds up as tables do, among the last twelve tables that were coded in full. A slower refresh is a sum, and the
part of a table on one side of a shorter window's end is a difference. A sibling's rates go on learning, so any view can go first. A hub keeps a table only
for as long as the encoder says, and the encoder says so only for lanes that have had a match: a single listing costs a hub no memory after its first two tables.

It comes with the [symbol stream](symbol-streams.md), under the same `Feature` and the same mark on a frame.

## Bytes

By `bin/skycube trial --queries lab/queries/six-thresholds.txt` and variants of that file, in kB a site-minute after the first, up and down. Every run had `violations 0`.

| load | before | after | hubs' link | whole run |
| --- | ---: | ---: | ---: | ---: |
| six thresholds, one site, seed 1 | 2,011 | 769 | 769 | 2,798, for 6,308 |
| **three sites, seeds 71, 73 and 74** | | **744, 751, 765** | 739, 747, 762 | 2,709, 2,721, 2,762 |
| skew 0.7 | | 1,065 | 1,065 | frames of 3,697, for 7,955 |
| six rates | 1,847, at beba6a27 | 617 | 617 | 2,267 |
| five thresholds with windows of 10 s, 1 and 5 minutes, and 5 minutes sliding | 1,829 | 830 | 829 | 2,965, for 5,768 |
| refreshes of 2 to 30 s | | 1,173 | 1,173 | 4,043 |
| all six bounded | | 459 | 456 | frames of 1,196, for 1,329 |
| the headline queries | | 307 | 303 | frames of 1,049,523 bytes, for 1,049,520 |
| 400 queries | | 350 | 342 | frames of 1,169,357 bytes, for 1,169,353 |

"Frames" are those of `trial --record`, coded by both versions. With `--account` such a recording has a second encoder's frames too, and misled us once.

**A pressed link gains little.** The six were squeezed for 90 s, once each. At 70 kbit/s, answers were at most 18.8 s stale, for 16.0 before, and 15.1 for 14.8 at the 99th percentile.
At 140 kbit/s they were at most 14.8 s stale. That link could carry the 769 kB, but the listings were still pressed and took 979: once each withholds other groups, their tables differ.
A site also sizes a report by what the last one cost, and so underrates a sibling's in the round in which sharing ends.

## Time

Thread CPU for all frames of three minutes, on three cores of a machine with a load of over 100. These say little below a third.

| ms | site, before | after | hub, before | after |
| --- | ---: | ---: | ---: | ---: |
| six thresholds at skew 0.7, one run | 10,659 | 8,359 | 1,760 | 1,036 |
| the headline queries, two runs, each the best of four passes by the hub's time | 1,329; 1,186 | 1,473; 1,012 | 353; 285 | 369; 223 |

Both ends still total and apply six views.

## Sums of squares

A bounded `stddev(latency_us)` by domain took 538 kB, where 500 was the target ([formulas](formulas.md)). `SquaresModel` codes a sum of squares as what it has above S²/n, without
its last bit, which is that of S. The encoder finds such columns by that parity. Figures are of one site's recorded frames, coded both ways.

| | before | after |
| --- | ---: | ---: |
| bounded: the third minute's rest of a window, kB | 411 | 394 |
| bounded: a refresh of its 1,045 watched groups, kB | 9.15 | 8.88 |
| live: a run of two minutes, kB | 7,834 | 6,737 |

**A trial of the bounded one gives 514 kB, so it still misses the target.** A cell of the rest now has 6 bits of count, 20 of sum and 35 of squares. The watched groups take 107 kB a minute,
and only fewer or rarer reports of those would close the gap. The live listing gains 14%, since a group of one record has no rest at all.

- Subtracting the square's upper digit gained nothing, and neither did a prior of 16 or 1,000 records for a key's relative variance.
- The first version looked for the sum only before its squares, and a view has it after them.

## The simulator

Its scenarios never have 4,096 keys. `simulate --siblings` asks three to five listings with the same keys, and lowers that limit to eight, so the symbol stream runs under faults too.
A planted bug, a decoder that adds what it should subtract, **broke no promise:** the digest refused the frames, and new chains healed it. So each frame is now also decoded where it is made
(`SelfCheckingCodec`), and that bug then failed three seeds of three.

## Not done

- Tables that are nearly equal share nothing. That is the case for bounded listings, whose watched groups differ, and for all listings once the link presses them.
- Filtered counts are not coded against a sibling's, although thresholds nest. A hub would have to keep every sibling's columns.
- Tables of up to 4,096 keys keep the older echoes between views.
