# Unread listings whose groups are all large

Area: the link.

**Problem.** An [unread listing](unwatched-queries.md) may cost half of what it does while it is read. An outside script measured 57%, for 3,000 evenly used groups at a refresh of 1 s.

**Cause.** A bounded listing keeps every group with 0.01% of the records exact. Here that is every group, so each report had nearly all of them, and only the longer interval saved anything.
At the usual refresh of 5 s, that saves a sixth. We had suspected [the three beats](hub-under-load.md), but a site with under 400 views has only one.

Nobody sees an unread listing's open answer without waking it. So those cells served only a first reader whose site does not reply.

## What a site does now

If over an eighth of a window's groups are large, and it withholds more than 200, a report has only the coverage and the caps. The 15 s hold, and the bounds are true.
The groups cross at the seal, for a reader, or after 75 s. The site ignores the hub's watch list meanwhile, and the hub gives no orders to a site that reports so.

Figures are kB a site-minute, both ways, for `count(*)` and `sum(bytes)` by domain. They come from `skycube trial --queries FILE --read 0 --minutes 4 --case s0:squeeze=1@180+60`, in virtual time.
The first three rows were measured before the limit of 75 s and the fair sample were added, which their short windows do not meet.

| domains, skew, records a second | window, refresh | read | unread, before | now |
| --- | --- | ---: | ---: | ---: |
| 3,000, 0, 1,700 | 30 s, 1 s | 158 | 74 | **24** |
| 2,000, 1, 20,000 | 60 s, 5 s | 83 | 67 | **13** |
| 10,000, 1, 20,000 | 60 s, 5 s | 264 | 82 | 68 |
| 2,000, 0, 3,000 | 300 s in panes of 20 s, 5 s | 81 | 71 | **25** |
| the same | 60 s sliding by 20 s, 5 s | 81 | 72 | 72 |
| the headline queries | | 303 | 73 | 72 |

The script then measured 20% and 17% in two runs of real processes on a shared machine, and 21% and 18% on demand.

**The price.** If such a site does not reply to a first reader, its last 80 s are there only as caps, and every row is wide by its largest group's share of them.
That includes a reader who comes during the site's failover. For such traffic the half and the narrow bounds cannot both hold at a refresh of 5 s. Where few groups are large, nothing has changed.

## Options that lost

None but the second was built.

| option | why not |
| --- | --- |
| hold back every unread listing | It would also blur skewed traffic in a failure, where a bounded report costs only a quarter. |
| compare each withheld count with the window's total | In a long window that was read earlier, the new counts are all small beside it, so nothing would be held back. The withheld groups are now compared with their own sum, while they are a fair sample. |
| hold until the seal, however far off | A site that is cut off would leave a day's window with nothing but caps. |
| send only the few heaviest groups | The caps would be lower, but the hub could not tell such a site from one that needs orders. |
| send counts without sums | It needs a new format, and saves nothing for a listing of counts. |

## Still over half

- **A sliding listing of under 15 slides, or a bounded one.** Its groups wait in shared slides, where the estimate cannot count them. Slides of 20 s and more would gain.
- **Windows or slides of 10 s and less,** at a refresh of 5 s. The finals alone need half of the reports.
- **A listing that gains under 200 groups in 6 s** is never held back.

The simulator's traffic seldom reaches 200 groups in a report. So 30 seeds of `simulate --visits`, from 770001, also ran with limits of 8 groups and 25 s.
Seed 770014 gave a first reader of a ranking an old answer, and did the same before the change. It is [the long hold](../runs/seeds-with-visits.md).
