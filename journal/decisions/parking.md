# Parking the windows that wait for a site

Area: the hub.

**Problem.** Every window that waited for an absent site stayed on the heap, and in the loops of the hub's one thread. An outside script ran
three sites under 2,000 queries with windows of 5 s, and 512 MB for each hub. Six minutes after one site had left, the thread was 98% busy and
the other sites were 17 s stale. Four minutes after its return, answers were 108 s stale and the backlog still grew.

## The design

A parked window is its totals on the disk, which were there already, and its place in a range. It is opened by the code that opens old windows
after a start. So it inherits what holds across a restart, and no rule says what a parked window's answer is.

- **When.** The last evaluation of a window names the sites that owe it anything: a seal, or a reply for a top list or a percentile. It is parked
  when all of those are out of reach or have not sealed it. `WindowState.STALLED` was meant for this, but is too narrow. A top list whose sites
  have all sealed it, and which waits for one absent site's reply, is not stalled. With sites away in turn, those windows would pile up.
- **Waking** needs any one of those sites, and not all. No event is involved: a plan's visit asks whether a site of some range speaks and has sealed it.
  So a site that leaves again stops the waking at once, and nothing can be forgotten.
- **The budget** is 4,096 places for the hub, and 64 for each plan and window length. A window leaves its place when it is final, stalls, or has had it for a minute.
- **The ledger's index** took 200 bytes and three loops for each window, and the quota would in the end have refused a *healthy* site for them.
  It is now a cache of the index on the disk, with one entry for each view and 4.7 hours.

| option | why not |
| --- | --- |
| Merge the other sites' totals, and store the sum | A write-off, a new chain and a top list's later rounds all need each site's share. It would be a second format, with its own rules against regress. |
| Wake when all the awaited sites are back | With a tenth always away, that need never happen. |
| Mark a range as due when its site returns | A site that flaps would have its whole backlog evaluated in each absence. |
| Two sets in a range, for absent and for silent sites | A site that returns with its seal still held would wake everything twice. "Speaks, and has sealed it" covers both. |
| Sweep all parked windows slowly, for expiry and the other hub's finals | The sweep's length grows with the absence, and streams would get revisions that say nothing new. Keeping the oldest window open costs one window for each plan. |
| Store no ranges, and find them again after a start | That evaluates every window once: hours, after a day under 10,000 queries. It is still what a fleet of format 9 does. |
| Guess the ranges after a start from when each site was last heard | What a present site still owed would not be fetched until the absent one was back. |
| Park the held windows of a stream too | A batch whose records the WHERE rules out changes no total, but a stream must show its position within 15 s. Rules need no positions, so theirs are parked. `producer_wait` bounds the rest. |

These were weighed by reading the code. Only the chosen design was built.

## Results

The same script, on three cores for both hubs and all nine site nodes, in one run:

| | before | with parking |
| --- | ---: | ---: |
| main thread with all sites | 15% | 21% |
| after six minutes of absence | 98% | 20%, and at most 34% meanwhile |
| slowest read meanwhile | 4.4 s | 0.3 s |
| the other sites' age | 17 s | 6 s |
| windows that wait | 124,000 | 147,000 |
| after the return | 140,000 after four minutes, 108 s stale | none after 155 s, at most 8 s stale |

The column "before" is from an earlier run on a quieter machine. During the return the thread was up to 97% busy, and a read took up to 2.3 s.

`RotatingAbsenceTest` ran for 2 h 40 min of virtual time with 20 sites, of which two were always away for four minutes, in turn. It had a listing, a top list and
percentiles, in windows of 10 s. Every window but those of the last round was then read as final at both hubs, and was right.

| round of 40 minutes | the hub's steps, in millions | most windows on the heap | heap, MB | totals on the disk, KB |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 952 | 86 | 69.1 | 318 |
| 2 | 980 | 88 | 69.1 | 320 |
| 3 | 980 | 91 | 69.1 | 319 |
| 4 | 980 | 86 | 69.1 | 322 |

[A day with 100 sites](../runs/day-of-absences.md) was run later. 60 light sites under 10,000 queries were not run here.

**Disk.** A hub keeps each waiting window's totals, site by site. In that script its whole folder was 28 MB with 147,000 windows, so about 200 bytes for a window
with hardly any groups. In the simulation, about 100 windows of 20 sites took 320 KB before compression, so about 160 bytes for a site's 20 records in a window.
At that size, a query with windows of a minute takes 0.23 MB for each site and day of absence. Real traffic has more groups, and was not measured.
A site keeps what it did before: [retained totals](../../docs/cube.md#while-a-site-or-a-hub-is-away), once the absence outlasts its records.

## What went wrong on the way

- An answer that was offered as final kept its old asks. Had that site then left, a finished window would have been parked for it.
- Deleting a query left an entry on the heap for each parked window, because the absent site's coverage mark still covers it. Those entries are shelved too.
- The panes of a sliding window that was not open did not count as needed, so tidying could have thrown them away. That was so after a start already.
- Neighbouring ranges are joined once there are over 32. If the joined range could wake at once, its newest window would be parked and woken for ever. So such a pair is never joined.
- The usual seeds hardly park: 9 windows in 60 seeds. With `--absences` it is about 60 in each.
- Of 280 seeds with `--absences`, seven failed, all with `--operators`. Each fails in the same way without parking. In two the outage did not hold for a renamed hub, which is the
  simulator's fault, so such scenarios get no absences now. One (7050) is the known "has nothing after final". In 7056, 107017, 107034 and 207020, an answer in a
  window's first second names a healthy site as missing while another site is away. [The judge was wrong there](../bugs/0.4.0/final-not-copied-for-reader.md).

## What still grows

- Windows that wait for a quorum or for the other hub stay on the heap. So do sliding windows with a flooded pane, which are evaluated again and again.
- A start still reads every key of the index, and the hubs ask each other for every parked window whenever they meet. Neither keeps anything.
- A new stream is owed every window that is not final, and so is each rule after a start. Those are evaluated once, under the budget.
- Accepting a site's loss of data rewrites all windows in one turn.

## The details in release 0.4

**What is not parked.**

- While a site or a hub is away, the other sites' disks fill with what its
  windows will need.
- Windows that wait for a site are parked on the hub's disk, however many they are. Each keeps
  every present site's totals there. These stay on the heap:
  those that wait for a quorum or for the other hub, those that a silent producer holds while a stream follows them, and
  sliding windows with a flooded pane.
- A new stream or rule has each parked window of its query evaluated once. So has a change of the fleet, and, until
  `confirm-release`, a hub's start.
