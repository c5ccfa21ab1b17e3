# Queries that nobody watches

Area: the link.

**Problem.** The headline queries cost 302 kB a site-minute whether or not anybody read them, and a listing whose limit is 39 kB took 280 of those. Listings whose groups are all large [got a further remedy later](unread-large-groups.md).

Figures are kB a site-minute, both ways, in the fourth minute of
`skycube trial --sites 1 --queries 3,on_demand --read 0 --minutes 4 --case s0:squeeze=1@180+60`. They are exact, since trials run in virtual time.

| | headline | a flat listing of 3,000 with a sum, at 1 s in windows of 30 s |
| --- | ---: | ---: |
| read | 302 | 158 |
| unread: bounded, every 6 s and at seals | 74 | 85 |
| the intervals count from the seal, and a window's first seconds wait | 74 | 85, of which 3 for new orders |
| **and a site that has sent nothing of a window gets no orders** | **73** | **75** |
| **on demand** | **53** | |
| the listing's entropy, once a minute | 39 | |

The second and third minutes cost 133 unread and 129 on demand: names then cross with the first seal, and their lane has yet to learn.

## What a site is told

A *tag* of three bytes stands for a view, with or without all its groups. So the reader of a top list does not wake a listing of the same view,
and thousands of queries of one view need one tag. A session gets the whole set once, at a little over two bytes a tag, and then only changes:
at most five messages a second, and none while the same views stay watched.

- **Each hub tells the sites what either hub watches.** Telling only its own would halve the bytes. But a site may reach one hub alone, and a reader then has two ways to wake it.
- **A flag in each steering order** was the first idea. Orders may be lost, belong to one chain and come only from the hub that leads it.
- **Leases,** renewed each minute, need no removal, but cost 5 kB a site-minute for 1,000 watched views.
- **Nothing is stored.** A hub that restarts watches nothing, and the other goes on watching for it for two minutes. To watch everything after a start would
  load a hub most when it is weakest.

## Why every 6 s

That is all that the 15 s allow. If a site's way to its hub dies in one direction, finding that out and opening another takes 9 s (`FreshnessBudget`).
A poller's wait of 2 s would cover 7.5 s, but a stream that begins during the fault would not be covered. So **an unread query with the usual refresh of 5 s
saves only a sixth of its reports;** one with 1 s saves five sixths, and one on demand nearly all. The rest of the gain is in cells.

With `--queries 10000 --read 1000`, all at a refresh of 5 s, a site sends 23,854 reports a minute for 43,052, and 654 kB for 664. That includes bundles, whose
share was not measured apart. The large listings are among the 1,000 that are read, and a bundle is watched as soon as one member is.

## How a first reader knows that the sites have replied

The first idea was to wait for a cut that is later than the read. But a hub knows a cut's time only as a lower bound, which can be a round trip early,
so healthy sites would have been named as missing. Reports already have a mark for being slowed, which answers show as `degraded_by: time`. An unwatched view always
sets it, and the first report after waking never does. That needs no new field. The price is that a site's status must ignore the mark for unwatched views.

The wait is a `PublishDelay` and not a `Hold`. A hold drops the evaluation, so a new one would have to follow the deadline.

The mark is not enough. If a listing of the same view is watched, reports are not slowed, but come at that listing's refresh. So a top list's first
reader got an answer that was 5 s old at a refresh of 1 s (`simulate --visits --bundles --takeovers`, seed 233). It now also waits for each site whose cut is
older than its own refresh. That only delays the answer, and names no site as missing.

## Readers who come during a hold

`simulate --sliding --takeovers --visits` broke the first reader's promise in three seeds. We looked for the cause in the waking, but in all three the query
was watched already, and the hub was [holding back wide bounds](../bugs/0.1.0/long-hold.md).

| seed | what happened | now |
| --- | --- | --- |
| 110 | A new stream got nothing of a window until its hold ended. | It gets the answer that other readers have. |
| 112 | A reader waited for an evaluation and then for the hold's 2 s. | No reader waits over 1.75 s for an answer that is made. A minute later, the seed meets the same as 116. |
| 116 | A reader got the answer that others had, which was 7 s old at a refresh of 1 s. | Open, as part of that bug. |

For seed 116 we first excused such answers in the judge, and took that back, since the documents promise a hold of 2 s at most. Giving a returning reader
the newer answer would give every occasional reader the wide bounds that the hold is there to hide.

## What did not work

- **Holding back a window's first seconds, by itself.** The hub saw that the site withheld something, and had it watch all 3,000 groups, which undid the gain.
  Not evaluating such a window mended that for one site, but with three another site's report began the evaluation.
- **Releasing whatever was delayed at the deadline.** If the replies completed the window, its final waited for a claim, and the reader got the answer from before the
  replies, with healthy sites as missing. Such a claim then counted as overdue at once, so the exact answer was shown. It now [has the rest of the 2 s](../bugs/0.3.0/exact-answers-without-their-mark.md).
- **Taking every slowed window for a site that has not replied.** A window that a site has stopped following is slowed too. `simulate --visits --bundles` found that at seed 6.
  We first blamed the claim above, which was a real fault but not this one.
- **Waking part of a listing.** A first reader is promised an exact answer, and with `limit` or a search it still gets `row_count` and the order. So a reader of one row wakes all
  rows. A query for that one domain has a view of its own, and wakes nothing else.
