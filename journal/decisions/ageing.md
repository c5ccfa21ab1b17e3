# What grew with age

Area: tests and the lab.

Until now nothing had run for over 40 minutes. This records what one-shot questions and departed sites left behind, and which work
grew with the number of files that a node keeps.

## One-shot questions

After 4,320 of them an idle hub took ten times the CPU. A question is a series of windows whose second window lies 170 years ahead.
The sites reported that series, and the hub kept a bookmark for it. A bookmark went only when a later one of the same rhythm
outdid it, which never happened, and each pruning compared every pair. A deleted standing query left one in the same way, if its view lived on.

| option | |
| --- | --- |
| the site does not report the far window | A hub asks for a window only once a frame has shown it the seal. With no series there may be no frame for 8 s, and a question waits 10 s by default. It would also leave the deleted queries' bookmarks. Rejected by reading, not tried |
| the hub drops a bookmark that is no longer reported and shares no window with what a live query still needs | chosen: one rule for both cases |

In `LeftoversTest`, 48 questions left 124 bookmarks, and now leave the standing query's 3. A bookmark that is still reported is never
dropped: the next report would restore it from the first window of its series, and so claim windows that the hub has cleared.

On real nodes, 4,320 questions then took a median of 0.37 s at first and at last. The idle hub took 0.031 cores before them, and 0.016 in
the 20 s after, in which it wrote 6 kB/s.

Questions also left a byte meter and a backlog estimate for each view and site (36 and 33 after ten questions), standing orders for each
length of window, and at the site a `Wish` for each length. All now go with the last query that uses them. A question's final answer stays for
the finals' retention, as any other does.

## Sites that have left

A stopped site's last bookmark covers every later window, so the hub kept a slot for each, to remember that it had cleared the
window. In five simulated minutes, one query's slots rose from 32 to 92 after a write-off, and from 26 to 88 after a retirement.

Dropping the site's bookmarks once it is retired is not enough. A write-off that begins after the site's last seal leaves windows
that wait for it for good, and it never counts as retired. So a bookmark now holds no slot for a window that its site has left. That is
safe while the fleet only moves forward. A hub that discards its finals for another fleet therefore drops those sites' bookmarks too.

A retired site that has been silent for a minute also loses its bookmarks, and is left out of the hub's turns until it sends a frame.
It still costs one comparison in each evaluation, and a line in each status.

## Old questions, and the expiry of finals

A hub refused every span that ended over 30 days ago, though the sites keep hours for 400. Now an answer is kept from its window's
end or from when it was asked for, whichever is later: two hours for a question, and the finals' retention for a query with `since`.
Such a query's windows that are older than the retention are made only when somebody reads them. Otherwise `since: 0` would walk back to 1970.

Finals expired by a mark that moved forward an hour at a time. It missed the finals that were older than its first run, and those
written behind it; a test of each failed. Moving the mark back at each old question would repeat up to 9,600 range deletions. `FinalsExpiry` lists the hours that have finals
instead, and stores a hold for each plan and hour that must stay longer. Finals that an older commit wrote are in no list, and go only if their hour gets another.

## A site's work

Medians of one run each on a busy machine, with the default retention filled: 5,760 segments (a day at about 200,000 records a second),
the seals of 400 days, and 18,948 roll-up files without records.

| work | how often | before | after |
| --- | --- | ---: | ---: |
| a window's count of late records | each refresh of each window | 629 µs | 8 µs |
| the slices of a minute that have records | each load | 381 µs | 0.9 µs |
| the size of the records | each status | 85 µs | 0.1 µs |
| a seal, in the log | 5 s | 85 µs | 6 µs |
| a seal, in the cube | 5 s | 3,405 µs | 13 µs |
| the cube's metrics | each scrape | 623 µs | 1.4 µs |
| a checkpoint of 509 kB, while the log waits | 32 MB or 20 s | 4.5 ms | 1.9 ms |
| the same, with saving it | | 18.5 ms | 4.5 ms |
| listing the roll-up's folder | 1 min | 90 ms | 95 ms |
| a start: the checkpoint, the list of panes, their directories | once | 32 + 349 + 698 ms | 36 + 314 + 715 ms |

`Index` now finds segments by slice, `Seals` looks only where a limit of the horizon has moved, and `RollUpInventory` remembers
how far the files were complete. The tests compare the bytes allocated at two ages, which no busy machine disturbs: a refresh over 2,020
segments allocated 79 times as much as one over 20.

**The last four rows still grow until the retention is full.** An incremental checkpoint would save 2 ms in 20 s, and needs a new format
and a new way to send it to a peer. The listing and the checks at a start are how a node notices a lost file, so they stay.
