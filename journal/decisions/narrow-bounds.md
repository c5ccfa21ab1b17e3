# Bounds that are narrow, and not only true

Area: the link.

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

## A target that moved

On 530726c `deluge` 13 failed again, just after a hub's return. We had looked for one slow reply. A log of every frame and
evaluation caught five such answers in two runs, and showed none: most orders were answered within a second or two. But **every
report that advances a ranking brings newcomers,** and the hub has only the newest state. An answer is narrow only if a whole round
of replies fits between two such reports. Usually all sites report together, and then nothing for 5 s. Around a new chain they
report one after the other, and soon again at the usual phase. In one case seven reports came in 5 s. The answer was within
one row of narrow once, and truly narrow 0.6 s after it had to be shown. A flood's onset does the same, by making refreshes late.

| way out | |
| --- | --- |
| hold longer | no: 12.5 s is what freshness can spare |
| keep the sheets as they were, and finish that answer | no: a reply is about the newest position, so it is no exact total for an older one |
| sites pause whenever they are asked for names | no: in a flood that is a third of the time, and only the hub knows when it matters |
| **the hub says when time is running out** | built |

Once the answer that readers have is 7 s stale, and the next is a ranking that is wide for want of a few names, and some site has
a backlog, the hub marks its `Steer` as *awaited*. Until the hub takes that back, or for 4 s, a site

- puts off that view's refresh, but never beyond 7.5 s from the last, which is the gap that a refresh of 10 s has anyway;
- keeps long tails off the link, and sends other top-ups in pieces of 25 kB, so that a round is short.

These runs had the log and no judge, on three or four cores of a busy machine. They count the revisions of the top list by bytes that
were shown from 15 s into a window, by a hub that had a fresh one before. The second scenario is `deluge` with six restarts of hubs.

| | `deluge` 13: revisions, over 10 s stale, wide | six restarts |
| --- | --- | --- |
| before | 51, 4, **3**; and on three cores 46, 6, **2** | 44, 6, **4** |
| refreshes and tails wait | 90, 0, 0 | 49, 3, **2** |
| and top-ups are small | 92, 0, 0 | 54, 1, 0 |

That is one run each, and the two versions did not meet the same phases. The check itself then passed with `deluge` 13, 21 and 3,
and `marathon` 11, on four cores each; their longest waits for coverage were 11.8, 9.8, 11.8 and 9.0 s. The simulator's seeds 1 to 1000 passed.
`bin/skycube trial --sites 3 --reels 3 --queries bounded,3,400` gives the same bytes and freshness before and after. Flooded
links carried about as much: 29 MB for 30, and 44 for 38.

We could not make a simulator test of it. With a flood that fills its links, one seed takes over half a minute. On links of 18 kB/s,
far below what is promised, the one seed that we tried had six wide answers before and six after.

## When the sites are never all there

`marathon` 16 then showed one row 2.6% wide, on links with room. We read its record. From 80.9 s to 92.4 s there was no moment
at which all three sites had a leader. Each new leader's report brought newcomers, and some other site was just then unable to
answer for them. The hub showed the answer at 12.5 s of staleness, and it was narrow 1.3 s later.

The simulator does the same if a leader is killed every 2 s, at one site after the other, twelve times. That is
`ThreeFailuresTest.aRankingStaysNarrowWhileSiteAfterSiteLosesItsLeader`, here with 100 seeds and five phases of the first death.
The other way out was the one that we had rejected on paper: caps so low that a newcomer needs no reply. It costs too much
always, but need not be on always. We call it *sending ahead*, and the question was when.

| | runs of 100 with a wide answer | kB a site, whole run |
| --- | ---: | ---: |
| before | 30 | 26 |
| hold for 14 s instead of 12.5 | 21 | 26 |
| send ahead while a wide answer is 7 s stale and a chain is new (8dd4d64) | 13 | 38 |
| the same, and go on while chains are new | 4 | 45 |
| every ranking, after any change of leader | 1 | 47 |
| every ranking, once two sites have changed leader within 10 s | 1 | 46 |
| **the same, but only from when the ranking is first wide** | 1 | 46 |

We had guessed that the cure could wait until time runs out, as making way does. It cannot: by then the site that should send
ahead is the one without a leader. The third row also cost 13% more bytes after a single death, which holding alone gets through.
The last row costs nothing there, and spares a ranking that has no newcomers. Three deaths 2 s apart cost 19 kB for 13, and
needed none of it. On 200 new seeds, 58 runs had a wide answer before, and 1 has now.

In the one such run that we traced, the first deaths came just as replies were due, and the answer's time was all but spent
before two sites had new leaders. Nobody sends ahead while any site has a backlog, since that would lengthen the queue that replies wait in.

## A site with nothing to say

The check of that change had a new scenario, `dominoes`, and it showed 14 wide rows when nothing was more than 3 s stale. One site
had had no traffic for 25 s. The hub dated a site's cut by when its *position* last moved, so every answer with that site in it
seemed overdue, and none was held. Seals move the position too, which had hidden it. But a new leader holds its seals.

The hub cannot tell by itself: a frame at the old position may be a top-up, for which the site did not look at its log. So a
frame now says whether its cut was just made. That is one byte, and version 5 of the link protocol.

Our first three simulator tests passed without the fix, since the idle site went on sealing or the traffic had no newcomers. With the idle
site's leader killed, and another site's 16 or 17 s later, 24 runs of 24 broke the promise before, and none after. The random scenarios have no idle
site, which is why they never found it.

## Orders that went down a cut way

`dominoes` 17 and 19 then had wide rows again, each time with one site's way to its hub cut while the other two lost their leaders.
Our simulator runs had only killed leaders. So we gave each of three sites one fault, 0.2 to 4 s after the last: a leader killed or
paused, or the way home cut, under a refresh of 5, 7 or 10 s. About one such run in nine broke the promise.

We took it for bad luck with the clock, and turned the obvious knobs first. That they did so little made us read a trace. The hub's
orders had been lost in the cut. The site moved to the other hub within 4 s, but a hub learns that it leads only from a frame, and the
site had none to send until its next refresh. **For up to 7 s everybody was there, and nobody asked.**

| | runs of 300 that broke it | kB a site, whole run |
| --- | ---: | ---: |
| before | 36 | 16.1 |
| hold for 14 s | 32 | 16.2 |
| send ahead after any one change of leader or way | 26 | 22.0 |
| give a way up after 2.5 s of silence, not 4 | 24 | 16.3 |
| refresh at least every 5 s | 11 | 17.8 |
| a site that loses a hub refreshes at once | 11 | 16.9 |
| **it sends an empty frame, and a hub that begins to lead evaluates** | 7 | 16.9 |
| that, and evaluate a held answer every second | 7 | 16.9 |

A run ends at its first breach, so the bytes of the upper rows are a little too low. Only now did a longer hold pay. Of 600 other runs 60 broke the
promise before, 18 with the empty frame, 3 with a hold of **13.5 s**, and 2 with 14 s. We kept the slack, and behind a backlog the
hold stays 12.5 s. On 600 more, which had no part in the choice, 7 broke it: none of them with the default refresh.
`ThreeFailuresTest.ordersThatWereLost...` is six such runs.

## Rows that were not there

The check's `lulls` silences all sites and wakes them 20 s into a window. Its top lists were narrow, and lacked up to 28 of the true 100.
The sites still had the sieves of a full window, and a hub does not replace those on the word of a few records. `unlisted` said that rows
might be missing, but `Holding` looked only at the rows that it had. Every window begins so, which is why the promise starts at 15 s. A query
with a narrow `WHERE` can begin so at any time.

From 7 s into a window, a top list of up to 100 that an unnamed group could enter now counts as wide, and its own sieves go out at once. In the
simulator 5 of 120 late starts broke the promise before, and none after. The calm trials above give the same bytes and freshness with all three changes.
On real nodes, `bin/skycube bench --sites 1 --seconds 240 --seed 61 --queries 400` rose from 354 kB to 376 over all the changes since c6d74f3. We have not found out which of them did that.

We first began at 12 s, thinking of the refresh at 14.85 s. `lulls` 21 showed why not: a ranking by `max`, made at 10.8 s under steady traffic, lacked
three rows and was still on show at 15 s.

## What is left

Freshness wins when the two promises collide. If a site cannot answer before a batch has gone uncovered for 13.5 s (12.5 behind a backlog), the
wide answer is shown. That can happen when a site is out of reach, and in the seconds after a full link drops tenfold.
It also happens where the hundredth row is no larger than a few of a flood's requests, so that thousands of its groups are
candidates: in the simulator, with names of 400 random bytes on squeezed links and a hub's restart, in six runs of nine
before these changes. That was not measured again.
The check of 6e9e617 passed, but in `flooded` a batch waited 14.9 s, and 13.7 s with the same seed again. In the second run exact answers, which are not held, were as
stale, just after the link had its capacity back. We have not found the cause, nor ruled out the longer hold in the first.
Making way does not help where the link is already full of something else. Of the two wide answers in the table's middle row, one came while a site
still believed in ten times its link's rate, and was silent for 4 s. In the other the sites had sealed the window, and so got asks, which carry no mark.
Listings do not ask for way. A restarted hub's first answers are often wide, since it has none before them.
An answer with none before it, such as a look back, is held for 2 s at most. A frame can still come out at several
times its intended size when a view's names turn from known to new: 493 kB for 100 was the worst that we saw.
Since then one top-up of a sealed window came out at 940 kB, after an ask for 184 groups, and left another view 12.8 s stale. That is the cap on new
names at work, 1.5 s of the link: the site believed in 590 kB/s, and another site's frame at that moment was 548 kB for 336 kB/s.
