# Bounds that are narrow, and not only true

## The problem

A top 100 is promised bounds at most 2% wide, and so are a listing's groups of 0.02%. The independent check broke that in
every run of `lab/check/run flooded`, in 3 to 8% of its top lists. A group that has just risen is known at one site, and
at the others only by their caps. The hub asks them, and held the answer back for at most 2 s meanwhile.

We had taken it for a matter of holding longer. A log of every evaluation and every frame showed five causes, and the
length of the hold was the least of them.

## Two ways out

**Caps so low that no row can be wide.** If all caps together are under 2% of the hundredth row, nobody need be asked. It
was rejected on paper. At skew 1 that is some 2,000 groups a refresh instead of 230, or 100 kB a minute instead of 10. And
where the hundredth row has under fifty records, the cap must be zero, so a flood's whole tail would cross.

**Show the last good answer until the next is good.** Freshness has 15 s and uses 6, so it can pay. That is what we built.

## What each step showed

`lab/check/run flooded --seed 7`, and `--seed 8` from the second row on, beside other load. Counts are of judged answers.

| after | wide top lists | wide listings | what the log showed next |
| --- | ---: | ---: | --- |
| nothing | 9 of 199 | 5 of 407 | a pressed site's replies counted as a trickle, and waited to be evaluated |
| holding up to 4 s, and evaluating a held answer at once | 1 of 146 | 1 of 345 | replies waited behind the flood |
| replies first, and counts before sums | 1 and 3 | 1 and 0 | all at the flood's onset: the site was silent for 5 s |
| a small first burst; holding up to 12.5 s of staleness | 0 and 0 | 0 and 0 | a GET timed out on the hold; first frames were still seconds long |
| frames that grow only as they arrive; readers served meanwhile | 0 and 0 | 0 and 1 | a held answer that nobody read was not evaluated again |
| that mended | 0 and 0 | 0 and 0 | |

- **A reply was priced as a flood.** 400 short names were counted at the window's average, which the flood's long names
  had made fourteen times as much. So the reply was not small enough to go between two refreshes.
- **Heavy by bytes is not heavy by count.** One flood request in three has more than its share of the bytes, and those
  went before groups with ten records. A sum's share now counts an eighth.
- **A link that drops while it idles drops unnoticed.** The site still believed in 2 MB/s when the flood came, and put
  1.2 MB on a link of 250 kB/s. Every reply waited for that. TCP has the same trouble and the same cure (RFC 7661): a
  rate that has not been used lately is no licence for a burst. A burst now begins at 100 kB and doubles as it arrives.
- **Staleness must be measured from the site's cut,** not from the frame's arrival, or a hold on top of a queue would
  pass the 15 s. The hub learns the two clocks' difference from the quickest frame of each chain.
- **And from the window's own last report.** We first took it from the view's. After a change of leader, a window that had
  just ended is left out of the new chain, so it aged while its view seemed fresh. A bottom list was held until it was 16.9 s
  stale (`lab/check/run disks --seed 9`).

## What it costs

`bin/skycube trial --sites 3 --reels 3 --queries bounded,3,400`, before and after: the same bytes after the first minute
(133, 303 and 360 kB), and freshness p99 within 0.2 s. A chain's first report is now cut in two, which costs 20 kB once.
With `--sites 2 --case 's0:flood@60+60 s0:squeeze@70+60'` the longest queue fell from 993 to 601 kB.

## With every site flooded, and restarts

`lab/check/run deluge` still had a wide top list in about one run of two. We had blamed the hub's restart, whose new chains
lose the sites' watch lists. In the logs that cost one round of replies at most, and any refresh costs one or two, so
carrying them over was not built. The two wide answers that we caught, with seeds 9 and 3, were at a leader's death and at
the flood's onset. Each time the replies came one to three seconds too late. These were in their way:

- **A new chain knew no view's cost.** So a top list's first report, of 2 to 15 kB, shared a frame with 130 to 210 kB of the
  flood, which a new leader sends to both hubs. A window that cannot fit now begins with 32 groups, and counts as costly.
- **A reader with `after` made the hub ask for everything,** the top list's whole flood too ([missed-frames](missed-frames.md)).
- **A hub's return made the sites overrate their links,** at 1,100 and once 7,700 kB/s for 250, so that up to a megabyte went
  ahead of the replies. The frames that it had missed went again through the other hub, whose next acknowledgement covered
  them all at once. Such frames now hold the link for their expected time, and are no sample of it.
- **Cold nodes on a busy machine** took 2 to 4 s over a flood's first frame, of which the link accounts for 0.7.

That is not all. With these mended, seeds 2 and 9 passed, but seed 3 still had two wide top lists of 99, on a crowded
machine. That run had no such log, and its cause is not known.

## What is left

Freshness wins when the two promises collide. If a site cannot answer before a batch has gone uncovered for 12.5 s, the
wide answer is shown. That can happen when a site is out of reach, and in the seconds after a full link drops tenfold.
It also happens where the hundredth row is no larger than a few of a flood's requests, so that thousands of its groups are
candidates: in the simulator, with names of 400 random bytes on squeezed links and a hub's restart, in six runs of nine
before these changes. That was not measured again.
An answer with none before it, such as a look back, is held for 2 s at most. A frame can still come out at several
times its intended size when a view's names turn from known to new: 493 kB for 100 was the worst that we saw.
