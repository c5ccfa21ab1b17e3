# Six, twenty, sixty sites: what broke at each step

Area: tests and the lab.

Each site had one virtual machine of 4 or 6 cores for its three nodes, its load of 200,000 records/s and its shaper. The
hubs had 8 cores each. All runs had 400 queries, and [the list of runs](runs-of-the-first-releases.md) has the commands.

## Six and twenty

Nothing broke. With squeezes, a flood and a cut, and at twenty a hub killed as well, freshness p99 was 5.6 and 6.4 s. But
a first page took 148 ms at p99 with twenty sites: it had to wait for the hub's one thread, which takes all sites' frames
at the same moment. Followed answers are now handed to readers from a `Showcase`, and at sixty sites the p99 is 11 ms.

## Sixty: a collapse that fed itself

The first run was fine for four minutes and then fell apart, just after one site's flood: freshness p99 21 s and at worst
346 s, and windows still open four minutes after the traffic had ended. No row was seen to be wrong, but the audit could
not run. Sites on idle 20 Mbit/s links believed that they had 30 kB/s.

The profile and `/v1/status` showed a loop:

1. The flood made the per-domain board a million rows, so evaluating it held up the hub's thread.
2. Acknowledgements came late. Sites took that for a slow link, and began to withhold.
3. A board with sixty withholding sites cost sixty passes to bound, where an exact one cost none. Each site's backlog
   came in small frames, and each frame that finished a site's part caused another evaluation. Back to 1.

We had guessed that decoding would give way first. It was half of the hub's CPU, but it is spread over threads, and does
not grow when the hub is late.

All of these went in before the second run, so none was measured alone:

- An acknowledgement says whether the hub was busy, and a site does not lower its rate for such a wait of under 3 s.
  Ignoring the hub's delay altogether was rejected on paper: sixty flooded sites would queue a minute of frames.
- Evaluation yields to waiting frames, and has a budget of work for each turn, in which cheap answers hardly count.
- One site finishing a window is not news while another is still pressed.
- Caps are added up in one pass, and only listings get rollups.
- Final answers are read from disk, so their cursors no longer count against memory. They had been refused.

| sixty sites, ten minutes, same seed and faults | first run | second run |
| --- | ---: | ---: |
| freshness p50, p99, max, s | 5.3, 21.4, 346 | 4.5, 7.8, 14.1 |
| window's end to final, p99, s | 398 | 20.7 |
| cores, busier hub | 2.36 | 1.23 |
| wide-area kB per site-minute | 643 | 554 |
| promises broken | many | none |

The worst freshness leaves under a second of slack, and some sites still rate their links at a twentieth of the truth.
The hub's one thread is what gives way next.

## Every site flooded at once

It did give way. With 2 million new keys at each of sixty sites in one minute, a hub went to 3.4 cores and 8.7 GB, owed
some 260 windows, and sites rated their links at 4 to 200 kB/s. We had guessed that the sites' budgets would protect the
hub, but they measure links, and sixty links carry far more than one thread can apply. A query that lists every domain
then has 120 million rows in that window. [hub-capacity.md](../decisions/hub-capacity.md) tells what was done about it.

## Real power loss

In the run on separate machines, the recorder showed 13,824 stale answers, all at the hub that had lost its power. The
hub was well: the recorder had never noticed that its connections were dead, since nobody closes them in a power cut. It
now leaves a stream that falls silent, and that fault was run again.
