# When the hub is the limit

Area: the hub.

## The problem

A flood at sixty sites brings 2 million new names a second, and 120 million rows to a listing's window. The links can
carry that. A hub cannot: decoding a new name takes about 5 µs, and a board of them would take over 10 GB.

We had guessed that applying and evaluating would be the cost, and meant to split boards over threads. In the profile,
decoding is nine tenths of the work on a flood's tail. It was spread over threads already, so more threads would only
have spent more cores on rows that nobody needs before the final answer. Less must come, and it must not stay in memory.

## What was built

- **A pace.** Each hub shares 2 MB/s out among the sites that have a backlog, and says so in its `Outlook`. A site without
  one gets a sixtieth, since a grant that is given only when asked for comes after the first burst. Refreshes and heavy
  groups do not wait for the pace.
- **Full boards.** When a board is bound to pass 6 million groups, sites treat that window as bounded. Its listing keeps
  the groups that it has, and the large ones stay exact.
- **Tails.** After the seal, a site's sheet stays as it is, which is a true answer that merely does not improve. What
  comes is sorted and written beside it, and merged into the final answer, 65,536 rows at a time.

Asking all sites for the same range of keys in turn would need no disk. It was rejected on paper: sixty sites and two hubs
would move in step, and one outage would stop them all.

## The runs

On 14 cores of a shared machine, which also held the light sites. They were often starved at a flood's start, when all
sixty cut at once, so these figures are worse than the hubs alone would give. One run each, and some changed several things.

```
bin/skycube bench --light --sites 60 --queries 400 --seconds 150 --settle 400 --fault sites:flood=0.06@60+60
```

| 43 million new keys | freshness p99, max, s | misses of 15 s | hub, MB |
| --- | ---: | ---: | ---: |
| frames of 100 kB, and two seconds' pace in advance (flood from second 59) | 11.9, 16.0 | 48 | 7,203 |
| the same, with wide answers held back for up to 12.5 s | 11.4, 22.7 | 3,591 | 7,314 |
| frames of 50 kB, one second's pace, a longer pause between huge revisions (stopped early) | max 16.1 | some | |
| and a board is full sooner when dozens of sites are pressed | 10.0, 15.2 | 34 | 7,168 |

At the full 120 million keys, with a pace of 4 MB/s, the light sites had 12 cores and needed more. Freshness was 13.6 s at
p99 and 51 s at worst, and a hub stayed within 7,280 MB and 3 cores. All tails were on disk 6.5 minutes after the flood.
The merge had run for 4 more, and was not done, when the run's time was up.

## What went wrong on the way

- **4 MB/s was too fast.** It kept the hub's thread busy all the time.
- **A board that is allowed to fill is too large.** At 2.9 million rows the cursors of its revisions used up their memory,
  and its stream was refused. The last row of the table stopped at 1.6 million.
- **A rate that had fallen stayed down.** One site believed in 5 kB/s for minutes, since a busy hub's acknowledgements were
  not counted at all. They now count upwards. A site also took its own long turns for the link's delay, and no longer does.
  Rates still fall to 20 to 200 kB/s when a flood begins, and come back with the first tail.
- **A heap over the keys' first eight bytes** merged 8,000 runs in 0.93 to 1.16 µs a row, and the plain one in 1.06. Dropped.
- **An idle uplink spent two fifths of its time weighing its outboxes,** 25 times a second. It now does so every 2 s.
- **A review found three faults that the simulator had not.** A merged answer was handed out before it was synced, so a
  power loss could take it back. A merge that a write-off had overtaken still wrote its last rows, over those of the
  answer without that site; now only the hub's thread writes them. And a sheet that started over within one chain
  claimed the frames of its dropped tail, and so could seem to follow the other hub's better answer.

## Beyond sixty sites and 400 queries

Each time it was the hub's own bookkeeping that gave way, for each site and plan, and not the cells.

- **At 300 sites, steering** took two fifths of the hub's thread: each evaluation copied its whole watch list into each
  site's orders. `Watch` now works out once what is new. The light sites did not fit the machine, so the gain is not measured.
- **At 4,000 queries, chasing** took half of it, since every sweep looked over every ended window's wish of every site.
  Weighing the boards took a sixth. Half of the answers were 20 to 40 s stale. With chases spaced out by their number,
  and the boards' sizes kept as they change, that became 9 to 15 s.
- **What is left at 4,000 is the link controller.** Sites rated their links at 2 to 127 kB/s. Our reading: a frame is half a second's
  worth, so where a hub takes longer than that to acknowledge, the rate cannot grow, and a refresh of 1,500 views takes
  many round trips. An acknowledgement should say how long the frame waited at the hub, and [now does](hub-throughput.md).
- **Registering 4,000 queries** took over a minute, because each one made every session look through the whole catalog. The
  difference is now worked out once for all.

## On machines of their own

[The list of runs](../runs/runs-of-the-first-releases.md#real-hubs-and-light-sites) has the runs in which the light sites had enough cores.
The full flood then missed the 15 s four times, by under a second, and its 120 million rows were final after 13 minutes. So
most of what the shared machine showed was the sites' own starvation. 4,000 queries were at worst 17.6 s stale, not 90.

150 sites fall behind when the first minute ends, and 300 do not recover. Both had their heaps full and most cores idle. We
suspected the heap first, [wrongly](hub-throughput.md).

On the shared machine, with 60 sites and 400 queries, freshness p99 and max had been 8.2 and 11.3 s when calm, 8.1 and 11.4
with the hubs' link at a tenth, and 9.3 and 18.5, with 205 misses, through a hub's death and return.

## What is weak

- At first only a listing in the order of its keys took tails, and any other plan killed the hubs. [Now all do](../bugs/0.1.0/hub-memory.md).
- The pace is a constant, not a measurement. A slower machine falls back on the sites' link budgets.
- A sheet with a tail takes no more replies: a site names a group that it has already sent with no records, and the hub
  cannot tell that from a group that it never had. So a site is asked for its tail only when its large groups are exact,
  and a missing site is awaited for a minute. What rises when a site returns later than that stays wide until the final
  answer. So may a group of a board that fills only after its seal.
- `ms_to_final` leaves out the merge. The other hub would copy such an answer at 2,048 rows a round trip.
- The merge holds 16 kB for each report, so its memory still grows with the flood, by about a byte a key.
