# The simulator, and what it found

How to run it, and what it covers, is in [docs/simulator.md](../docs/simulator.md).

## Choices

**The oracle shares no code with the product.** Checking the hub with `Plan.evaluate` over exact totals would have been
less work, but would pass any bug that lies in both. DuckDB is independent, and judges the SQL module, but a seed checks
about a thousand revisions. So each query is built twice, as SQL and as a few lines of Java over lists of records.

**Raft is a model.** Ratis has its own threads and clocks. What the rest relies on is small: one committed log, late
followers, and a leader that may not know that it is deposed. Ours lingers for up to 20 s, far longer than a real one.

**Links bind in two ways.** Filling the promised 2 Mbit/s takes too many records for thousands of seeds. Random seeds
starve links instead, and then check truth but not time. A few scenarios fill 2 Mbit/s with 240-character names. We
expected those to be a formality. They found more bugs than the seeds did.

**Storms came from a miss.** An upper bound could rise when a client changed hub after a change of leader. A real
cluster showed it after 900 seeds had passed. Only 8 to 16% of the seeds' answers were degraded, and seldom while the
hubs knew different things. Every fourth seed now has up to 25 short faults under queries that always withhold. With
the bug put back, 2 of the first 150 storms caught it (seeds 308 and 600). One-way cuts too were added only after a
real cluster had failed on one.

## Bugs found

Seeds are as drawn at the time; later kinds of fault have changed what the early ones stand for.

| found by | symptom | cause and cure |
| --- | --- | --- |
| 17 of the first 40 seeds | `late` was 0 in a window with late records | A series' first report came before they were counted. Count after following. |
| 74 of the first 400 | stale for over 15 s, or never final | When the cube dropped increments, the hub's ask to restart a window was turned into an empty ask and dropped. |
| seed 148 | a site silent for good on a healed link | Frames that a rolled-back hub refused stayed "in flight" and used up the budget. |
| seed 149 | 15 s stale when only the way up was cut | The site still heard its hub. Now a hub hangs up on a sender after 7.5 s of silence. |
| seed 1054 | a percentile never became exact | Losing increments also threw away sealed windows' pending splits, and the hub's retries kept hitting that moment. |
| flood, then outage | one frame of 7.3 MB, meant to be 0.4 | Cells were priced without the length of their names. |
| flood on a squeeze | a refresh of 503 KB, on a link of 270 KB/s | A small report of known names had set the price for a large one of new names. |
| flood on a starved link | 290 KB queued on 5 KB/s | An idle link keeps its old rate, which fell only after three late acknowledgements. An overdue frame now counts. |
| flood on a squeeze | an order of 415 KB | Early in a window one record is 0.01% of all, so every name of the flood was watched. |
| flood on a squeeze | a group of 46 records stayed inexact | Sites kept watched groups by a 21-bit tag, and a clash silently dropped one. Among 5,000 names, about six pairs clash. |
| squeeze alone | a row of the top 100 was 14% wide | Only the leaders by estimate could hold an answer back, and a site that had sealed was asked nothing until all had. |

The clash of tags took us two wrong guesses: that the hub did not wait long enough, and that long names rationed the
short ones. Each was a real weakness, and curing it moved the failure without ending it. What gave it away was that the
same group failed twice.

None of the eleven made a row or a bound wrong; one misstated `late`, and the rest cost time or precision.

### Ten thousand seeds

`skycube simulate --seeds 1..10000` on commit 0a90906 broke a promise on ten seeds, for five reasons. Each seed passes on
that commit with the cures below. Later commits change what a seed does, so each cause has a direct test instead.

| seeds | symptom | cause and cure |
| --- | --- | --- |
| 1680, 6110, 9684 | a final answer was open again after a crash | A final copied from the other hub was shown before it was synced, and this hub's ledger could not make it again. Sync first. |
| 3244, 4012, 7256, 9624 | bounds widened on a change of hub, at equal coverage | A new chain voided the old caps if it began further on in the log. A hub that had missed the old chain's last "nothing new" voided them, the other did not, and their revisions named the same frames. Now the count of records decides. |
| 3541 | `after` went unanswered for 15 s | It needed all sites to withhold nothing at one moment, and sites short of memory kept starting over in turn. Once each is enough, since lower bounds stay. |
| 3067 | a look back was not final in 10 s | A site with few groups left took an ask for all of them as no news if it also asked for splits. Each time, the other hub's ask mended it 4 s later. |
| 2903 | over 15 s stale behind a starved relay | A trickle never filled a queue sized by the old rate. A frame that is 5 s overdue now turns the sites to both hubs. |

Seed 128 later found a site that fell silent for good. Both hubs had been wiped while its link was starved, and a change of
route came between their word of a gap and the site's going back. The frames behind the gap then stayed on the budget's
books, and filled it. They are now written off whenever the site goes back after a gap.

## Planted bugs

`PlantedBugsTest` takes seeds in order, passing over those that lack the fault that the bug needs, until the promise
breaks. It then runs that seed without the bug.

| bug | promise that broke | seed |
| --- | --- | ---: |
| a retry loses its sender | records count once | 1 |
| a new leader seals at once | punctual records are not late | 41 |
| a site forgets deletions | queries are kept | 50 |
| a block is applied twice | exact is the truth | 1 |
| a cap is one too low | bounds hold | 4 |
| late records go unreported | coverage is honest | 1 |
| a hub never syncs | revisions never regress | 1 |
| a hub ignores `after` | revisions never regress | 1 |
| a site speaks only to its home | answers are fresh | 6 |
| a bucket is never split | windows are final soon | 30 |
| a past window is never loaded | backfill ends | 12 |

Our first try at the second, "a seal goes as far as the clock allows", was not caught in several minutes of seeds. We
believe it harmless as planted: it moved only seals that the policy had already agreed to.

## Cost

`skycube simulate --seeds 401..2400` checked 2,292,191 answers, 426,986 of them degraded, in 4,973 virtual minutes. It
took 0.9 s of CPU a seed on a busy machine, and found seed 1054. A fifth of the time is the oracle's; no other part of
the simulator stands out.

## What it does not show

The floors on usefulness are kept by holding a blurred answer back for up to 2 s while sites reply. That is enough in
these scenarios, but it is not a proof: a slower reply lets a wide answer through. Write-offs, retention, a site's
`since` and `until`, two hubs giving out one name, streams with `after`, and a single hub are not simulated.
