# Sliding windows share their slides at the site

Area: the link.

**Problem.** Each open window of a sliding query had its own outbox, and the link thread merged every increment into all of them.
With five ordinary sliding queries at 100,000 records a second (the referee's `long-windows`), 72% of that thread's samples were in
handing out increments. Answers were 15.2 s stale with no node down, and bounds up to 193 times as wide as the value.

## Options

Only the last was built. The others were ruled out by arithmetic, and not by a run.

| option | verdict |
| --- | --- |
| Report panes for every query, as for listings | A pane must send all that passes a sixtieth of a threshold, so rules would cost far more bytes. Finals need whole windows anyway. |
| Send a group for all windows once one wants it | The youngest window wants many groups by chance, and each would cross sixty times. |
| A table for each slide, with summed caps | Too loose for a rule's low floor, and it gives no relative cap. |
| Sweep all slides for each report | Exact, but it reads the whole window every 5 s. |
| **One table by slide, with each group's entries linked; a window takes over only the groups that it may send** | Chosen. The link, the hub and all formats stay as they were. |

## How it works

- `SlideTable` has each key once, and an entry for each slide. A table spans one window's length, so it is dropped whole.
- A window keeps exact caps on the groups that it leaves there (`SlideCaps`). A group's total over the tables bounds it in every
  window, so most groups are compared with no window, or only with the youngest (`SlideCapUpdater`).
- A group that is named, or nears a threshold, is *released* into the window's own outbox. From there on the code is that of a tumbling
  window. Lower thresholds cause a review of the tables, which is skipped if the caps show that nothing can pass.
- The small groups of a large increment are not merged at all (`UnmergedLots`). Their caps add up, and a lot is narrowed only if that
  sum takes more room than the thresholds leave.
- Watched groups cross in one block for all windows (`IncrementRouter`).
- A new leader loads each slide once (`SlideLoads`).
- Merging takes half a second of a turn at most for one view, and none once the round is out of time. A view that is behind reports its
  coverage with summed caps, and catches up while the link is idle.

## Each step by itself

`long-windows`, one run for each line. Lines marked * ran on four cores of a machine with a load of 40 or more.

| | stalest, s | top width | listing width | site CPU, s a million | kB a site-minute |
| --- | --: | --: | --: | --: | --: |
| before * | 15.2 | 10.6 | 193 | 21.8 | 2,387 |
| tables by slide, shared blocks | 13.4; 12.0 | 0 | 260; 0 | 18.9; 18.6 | 772; 770 |
| and unmerged lots, and large increments left in parts * | 13.6 | 0 | 0 | 16.4 | 650 |

**The wrong guess** was that one merge for each row would be cheap enough. With paths, the tables spill, and each first touch of a spilled
page checks its sum. Half of the link thread's time went there. At twice the rate with fifty customers' copies, answers were 35 s stale.
A quarter went to merging an increment's parts in the cut, which held up every view. Both led to the third line.

## The link thread and the bytes

`skycube trial --minutes 7 --rate 50000 --domains 8000 --sites 2 --reels 2`, with one query of 300 s. The time is the CPU time inside
`FrameScheduler.build` for both sites, less the cut: one run each, on shared cores. Bytes are from the site, in kB a minute.

| query | slides | ms before | after | kB before | after |
| --- | --: | --: | --: | --: | --: |
| top 100 domains by bytes | 1 | 608 | 633 to 876 | 7 | 7 |
| | 12 | 4,150 | 2,965 | 17 | 15 |
| | 60 | 22,850 | 8,082 | 51 | 38 |
| a domain's error rate over 3% | 1 | 819 | 799 | 5 | 5 |
| | 12 | 6,284 | 3,343 | 29 | 23 |
| | 60 | 25,368 | 11,161 | 128 | 75 |
| p99 by region | 1 | 308 | 250 | 4 | 4 |
| | 12 | 276 | 219 | 6 | 6 |
| | 60 | 739 | 252 | 9 | 9 |

So the link thread alone is still far from twice the tumbling form where groups are few: 11 s is 1.3% of a core for each site. The floor is one
merge for each row, and a status for each window. What remains above it is the released groups, which each window merges for itself.
Keeping their keys once for all windows took the top list from 10,388 ms to 8,082, together with a later release (at 62% of the threshold for 50%).

## Whole sites

One run each, thirteen clusters side by side on 32 cores, so the machine was crowded. One site took 50,000 records a second for 345 s, with one
query of 300 s. The figures are CPU seconds of its three nodes for a million records, and in brackets kB a minute.

| query | tumbling | 12 slides | 60 slides | 60 slides before |
| --- | --: | --: | --: | --: |
| top 50 by domain and path | 9.4 (11) | 9.4 (13) | 9.6 (18) | 20.0 (192) |
| a domain's error rate | 8.1 (13) | 8.3 (21) | 8.8 (43) | 8.7 (55) |
| p95 by domain | 10.0 (391) | 11.4 (803) | 18.8 | not run |

Every run of 60 slides, before and after, had windows that were not final in the 20 s that it was given to settle, and three were stopped at the time
limit. That was not looked into. The listing of percentiles had 20 such windows, a site called missing, a failed paging check, and 0.83 cores at the hub.

**Two targets were missed in the same run.** `long-windows` broke no promise, but was 13.5 s stale for the expected 12, with receipts at 1.0 s and a top
list 50% wide at p99. At twice the rate with fifty customers' copies it had 7,098 violations (8,685 with tables alone): 19 s stale, and receipts of 25 s
at p99. There, a third of the link thread's samples were in merging released groups' histograms into each window's own table, which had spilled.
That is the next thing to share. Why the receipts were late is not known.

## What is left

- Each slide has its own final. For a percentile that reads the whole window's values, and a listing of percentiles sends all its
  small groups' histograms for each slide. Sending them whole in shared blocks would take fewer bytes, but about four times the
  hub's memory (estimated).
- The hub still keeps and evaluates each window by itself, except for the listings that are [made of panes](sliding-panes.md).
- A window with groups in the slides reports no coarse totals, so a sliding listing has no roll-ups in a flood.
- Beyond 256 unmerged lots, the oldest are merged. So a window of over about 20 minutes of paths merges every row once.
- The simulator's increments are too small for unmerged lots, and its work takes no time. `SharedSlidesTest` covers both against raw records.
