# A hub for 300 sites

Area: the hub.

## The problem

With 150 light sites, answers were up to 49 s stale, and with 300 they never caught up, while most of the hub's cores were
idle. At sixty sites, a hub's restart and 4,000 queries each missed the 15 s. We had blamed the heap. A profile, and a line
in the log for each frame, showed three other causes.

All runs here are `bin/skycube bench --light --queries 400`, one each, on 22 cores of a shared machine that also held the
light sites. Those were often starved, so the figures are worse than [the hubs alone give](../runs/runs-of-the-first-releases.md#real-hubs-and-light-sites).

## 1. A busy hub looked like a thin link

A site rates its link by how long acknowledgements take. An acknowledgement had a flag for "the hub was busy", which
excused up to 3 s. Beyond that a site believed in a few kB/s, sent frames to match, and waited for the hub with each of
them. Some sites stayed behind for 100 s. The relay was misjudged likewise, so frames crossed the thin links twice.

Now an acknowledgement says **how long the frame waited** at the hub, and the site takes that out. The hub has no clock but
the time that its turn began, and what it sends leaves when the turn ends. So a turn that acknowledges does nothing else.

That made a second mistake possible. A small frame behind a large one that only waited at the hub seemed to have carried both
in one round trip: ten times the true rate, in a test. A frame now stops counting as ahead from when it arrived.

A site that is short of CPU misjudges its link too, and cannot know by how much. We built two remedies:

| below 2 Mbit/s, the rate | |
| --- | --- |
| falls slowly, by half in 6 s (cb13085) | lost: on a link that really had 10 kB/s, the site went on sending too much, and `DegradationsTest` failed |
| **falls at once, and comes back with one good sample** | kept |

## 2. One thread did the bookkeeping

Decoding was spread over threads, but at 150 sites the hub's own thread was busy nine tenths of the time. It called the
roll and steered for each site and answer, and one thread applied all sites' cells to the largest board.

We thought of a pipeline, or of a thread for each group of views. Neither was built: both give up the rule that one thread
owns the state, on which the simulator rests. Instead each step of a turn is now a `Crew.map` over things that share nothing:

| step | side by side |
| --- | --- |
| decoding, steering, making orders | sites |
| applying | views; and within a large board, sites, except for adding new keys |
| gathering, and concluding what is cheap | answers |

| | freshness p99, max, s | misses of 15 s | kB per site-minute |
| --- | ---: | ---: | ---: |
| 150 sites, before (a run of 150 s) | 14.6, 95 | 48,001 | 505 |
| with the wait reported, and most of these steps (120 s) | 12.3, 21 | 10,740, all in the first 30 s | 379 |
| 4,000 queries, with the same | 14.2, 19 | 10,110 | 780 |
| and views applied side by side, cheap answers concluded in the turn | 11.9, 16 | 224, at the start | 913 |

At 4,000 queries a fifth of the thread had gone on asking each board whether any site withholds, which is now a count. And
256 evaluations at a time, a limit meant for large answers, had made small ones wait three turns.

Concluding within the turn showed an older mistake (simulator seed 310851): a hub that had been paused for 20 s answered at
once, and called a healthy site missing. Its own pause no longer counts as a site's silence.

What remained was the start, when every site sends all its names to a hub whose code is not compiled yet: 16 µs a cell,
against 0.9 later. The hub now decodes made-up frames before it takes links. With 300 sites of 3,000 domains, 8,062 misses
became none. That run also had evaluations yield longer to frames, and a JVM that knew of its five cores, so we cannot say
how much is due to which.

## 3. The healthy hub waited for the one that had restarted

A restarted hub has lost its decoders, so all sites begin new chains. We meant to save the decoders on disk. But the late
answers were at the *other* hub, and one site's frames showed why: as soon as its home hub greeted, it sent there again.
The healthy hub then got its frames through the cold one, whose unacknowledged frames also filled the site's window.

Now a hub that comes up long after the other does not lead for 25 s. That also serves after a lost disk or a long absence,
where saved decoders would not. With `--sites 60 --seed 32 --fault east:kill@40+30`:

| | freshness p99, max, s | misses of 15 s | kB per site-minute |
| --- | ---: | ---: | ---: |
| home leads at once | 8.7, 16.7 | 476 | 1,298 |
| home waits | 8.1, 11.6 | 0 | 823 |

## A frame of nine times its size

Not the hub's fault, but found in the same logs. A flood's names are nearly free in a window once another window has sent
them, so their price fell and reports grew, until one ran into names that were new: 908 kB on a link of 230 kB/s, and an
answer 15.9 s stale in `lab/check/run deluge --seed 3`. A top-up now holds no more cells than would take 1.5 s if all were new.

## What is weak

- At 300 sites, 8 cores are all used, mostly on decoding. Sites share most names, and each still spells them out.
- Names still cross again after a hub's restart: some 300 kB a site, and 10 s of work for both hubs.
- One thread gathers a listing: 15 million cells at 300 sites.
- A hub that is slow and is sent to directly still holds up the site's frames for the other.
