# What each query costs, measured and foretold

Area: the link.

**Problem.** A query that was listed at 98 kB a minute saved 594 when it was deleted. The meter shared a frame out by cells, though a sum takes six times the bits of a count, and it knew nothing of orders or tails.
Nothing measured CPU time, and nothing priced a query before it was added.

## Bytes

- **Frames** are divided by the bits that the decoder has read for each report. That is three subtractions a report.
- **Orders** are compressed as a whole, so they are divided by their plain size. **Tails** go to their view.
- **Only one hub sees an order or a tail cross,** so it tells the other every 5 s (`LinkBytes`: 0.9 kB a site-minute on the hubs' link, for 19 queries).
- Acknowledgements, pulses, votes, the catalog and TLS belong to no query. They are about 10 kB a site-minute.
- `bytes_per_minute` still shows each sharer the whole view, as 0.3.0 documents. `system.queries` divides it.

| `trial --costs`, kB a site-minute | all queries, metered | the link, both ways |
| --- | ---: | ---: |
| 19 queries, 3 sites | 2,256 | 2,258 |
| 14 queries, 2 sites | 1,586 | 1,603 |

The two hubs agreed within 1% on each query above 10 kB. By cells, the count and the sum by domain would have stood 1 to 2; they cost 68 and 336.

## CPU time

A thread's own clock is read around each frame's decoding, each view's part of a commit, and each step of an evaluation. Tasks that those start inherit the charge. Elapsed time would be cheaper to read, but a busy machine would inflate it.
The clock is a system call, so beyond 1,000 small pieces of work a second only a sample is timed. Counting cells needs no clock, but would have been one more model to keep true.

Outer SQL, and the gathering of a derived query's rows, run in children and on virtual threads, which have no such clock. They count by elapsed time, which is too much on a busy machine.
Not counted: serving readers, syncs, garbage collection, archives, alerts and the scheduling of turns.

## The estimate

A hub knows nothing of keys that no view has, so it asks. Running the query once would cost what the user fears, and would mostly measure new names. So there are up to four small questions for each part:
the records by site; one typical site's 1,000 largest groups; a share of its other groups, picked by a hash; and how many of that share pass HAVING once their totals are scaled to a window of all sites.
Each has the part's own WHERE, with the reader's condition. Nothing else enters: neither the sites' rates nor other queries' meters.

`LinkCostModel` prices that sample. Its constants were fitted on two trials at skew 1.0, with other queries than those below. The first guess was 5 times too high for percentiles of few groups, whose bands it did not know, and 4 to 7 times too low for sliding top lists and rules on ratios.

