# Time in views

Area: SQL.

## The problem

Thirteen of 44 questions from operators' manuals need a time column, mostly as the steps of a chart. Three things stood in the way.

- Times lie above 2^40, the greatest integer of a field. Filters were clamped to that, so a range of times silently matched nothing. Each column now says its own range.
- A chart over a day would scan a day of records, and one over a month would find them expired.
- With the time in it, every key is new to the link's codec at each step.

## Charts from totals

| option | verdict |
| --- | --- |
| Ask once for each step, at the hub | 1,440 questions for a day in minutes. Not built. |
| Teach the roll-up's `Derivation` about time | It would serve only the roll-up's columns, and no percentile. Not built. |
| Settle the time for each piece (`TimeBinding`) | Built. |

Within a minute that no step and no limit divides, a view with time is the same view without time and with a constant key. So any shelf that has
the view without time serves it: the roll-up, and also the panes of a standing query, with their percentiles. Pieces that are divided fall back to shorter ones,
and at last to the records. Old limits are never moved to fit the roll-up, since that would answer another question. They get 410.

## Bytes on the link

`TimeStepsTest` sends ten minutes of refreshes, each of 10,000 records over 5,000 skewed domains with a count and a sum. Bytes:

| | no time key | time as part of the key | a block for each step (`TimeSteps`) |
| --- | ---: | ---: | ---: |
| steps of a minute | 675,314 | 717,545 | 675,332 |
| steps of 5 s | 675,314 | 712,629 | 675,322 |
| a minute, 0.1% of the records late | 675,231 | 723,646 | 681,505 |

I had guessed that the plain way would cost double. It costs 6%, since names are shared by all keys and most bits are the sums' own noise.
The encoder finds a time by its size, so `Shape`, which hubs store, did not have to change.
Steps shorter than a refresh do cost more, in proportion to their further cells.
