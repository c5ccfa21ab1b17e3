# The simulator, and what it found

Area: tests and the lab.

How to run it, and what it covers, is in [docs/simulator.md](../../lab/simulator.md).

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

## With an operator

Following our documents lost records and split the hubs' finals, and no seed could have shown it, since nothing in a
scenario ever changed. `--operators` draws an operator's actions among the faults. It is a family of its own, so that the
other seeds still draw what they did.

The judge does not predict whether a change will be accepted, because that would be a second copy of the product's rules.
It reads each version as plain values, requires that each was asked for and not refused, and holds every final so far against
the newest version. A change that was accepted too late then shows as an old final with the wrong sites.

### What it found in the fleet

| seeds | symptom | cause and cure |
| --- | --- | --- |
| 232, 357, 892 | a final was open again after a restart | Finals were not synced, since the ledger could give them again. But a write-off can come first, and a window without sites has no ledger. Sync before showing. |
| 175, 528, 989 | `through` fell on a change of hub, in spite of `after` | A site with `data_loss` was left out of `after` for good. A revision now names the history of each site's log. |
| 13 | two finals for a window from before the cluster began | A rebuilt log was taken to differ only from the old log's creation on. It differs everywhere. |
| 118 | a hub on an emptied folder could never remove the lost one | Putting the file back waited for the lost hub, although it asked for nothing. So the next edit was no edit. |
| 6451 | a site was never called retired | It waited for a look back whose hub had died, which only another look back cleared away. Look backs no longer count, and a timer clears them. |
| by reading | a hub alone, with a slow clock, took a `since` that had passed | It judged the edit before any site's seal had come. |

Other failures were the judge's. Each was a final or a bound that we had wrongly expected to survive: both hubs emptied after
a write-off (51, 7793), or just after a change that no site had yet (665); a final of the old log copied after an answer from the new
(145); and a window that a fast clock had opened before a retirement (2629). The first two are now among [the limits](../../docs/fleet.md).
So is a third, from a trial in which the operator removed a running hub during a partition: 5 of 300 seeds broke a promise.

With these cures, `skycube simulate --operators --seeds 5001..11000` checked 7,400,141 answers in 14,344 virtual minutes, and
broke no promise.

### The excuses, narrowed in review

That run had excused too much. It now excuses only this:

| excused at first | now |
| --- | --- |
| every time limit but backfill, from an operator's first action on | a stopped node counts as the fault that it resembles, while it is stopped |
| any regress of any site, for 15 s around a write-off, a loss or a later `since` | one site's, in the step that takes its records out |
| a site that was ever added, retired or written off need not be in open answers | it must be, 15 s after the hub's fleet has it in that window |
| late records for ever after any restart by an operator | one backlog, after the site's log was replaced |
| a second final, if any site had ever lost records | if the new final names the site whose records it lacks |
| no hub lost a disk during a restore, or while the other hub was merely down with a change | only the last witness of a loss, or the last copy of a change, is spared |

### With each mend taken out

We took each mend out of a copy of the source and ran seeds 1 to 150, or those named.

| defect | taken out | promise that broke | seeds that caught it | the first |
| --- | --- | --- | ---: | ---: |
| a WHERE without sites is final early | the wait for the window's end | no final is early | 74 | 1 |
| a site is retired too soon | counting windows that have not ended | retired sites are not needed | 11 | 22 |
| a hub's list of sites is stale | going by the fleet's sites | finals have the fleet's sites; finals are equal | 12 | 8 |
| a region is edited at a hub | the refusal, and labelling by the fleet | answers mix nothing | 2 | 97 |
| a region is edited at a site | the node's exit, and the hub's check of a chain | answers mix nothing | 17 of 5001 to 5150 | 5017 |
| a write-off while the hubs are apart | the agreement | changes last; finals are equal | 14 of 5001 to 5500 | 5023; 5080 |
| a level is edited at a site | the node's exit, the hub's check, and the rule in a view's id | answers mix nothing | 23 | 9 |
| a level is edited everywhere | the exits of nodes and hubs, and the rule in a view's id | answers mix nothing | 16 | 9 |
| a name is reused by a new log | the check for a fork | answers mix nothing, and two more | 63 | 7 |
| a repeated DELETE takes a twin query | keeping a deleted name from its twin | queries are kept | 7 of 1 to 60, without `--operators` | 13 |
| a `since` or `until` has passed | the deadline | finals have the fleet's sites, and one more | 24 | 9 |
| a write-off overtakes a final | asking the other hub first | finals are equal | 5 | 13 |
| a loss is accepted | dropping the old log's facts | answers mix nothing | 39 | 6 |
| a loss is accepted | `data_loss` | losses are reported, and one more | 44 | 6 |

An edited level has three guards, and we first took out only two: the rule in a view's id alone kept all 150 seeds right. A
site's region was not caught at first either, in 300 seeds, because no query filtered by region at the sites. Seeds above 5,000
now have one. Two mends were caught by none of 650 seeds: holding finals while a proposal is in doubt, and discarding those of a hub
that is added again. Each has a scenario in `FleetChangesTest` that fails without it.

The simulator has no folders, certificates, retention or long-term roll-up, so it cannot hold the defects about those: a node
moved and back, a node that takes a wrong certificate, foreign folders of sites and hubs, a backup copied over a folder, a renamed level in the
roll-up, and retention shortened in turn.

Two bugs can be planted from outside, and stay in `PlantedBugsTest`: a site that hides its new log (seed 52), and a hub that
forgets its finals at a restart (seed 144).

## Folders, certificates and retention

Four seeded tests over the real classes draw the slips that the simulator cannot hold. A seed fixes what is done, but real
processes do not replay exactly.

| test | draws | judged by |
| --- | --- | --- |
| `RandomFoldersTest` | three log processes: a node moved and back, a backup copied over, an earlier log's folder with a sound or a damaged checkpoint, an edited retention; meanwhile the other two are killed, paused or lose power in turn | every receipt is at every node, once |
| `RandomSlipsTest` | eight whole nodes: another cluster's folder at a site node and at a hub, another site's certificate, a backup copied over a hub; meanwhile a node is dead or a link is cut | the audit of receipts and of both hubs' finals |
| `RandomRetentionTest` | three cubes on a virtual clock: changes of retention, restarts in turn, full and lost disks | every node answers for every minute |
| `RocksStoreTest` | random snapshots of a hub's store, each copied over each other | the store is refused, or is a state that it once had |

We took each mend out of a copy of the classes, and ran the tests on that.

| defect | taken out | test | seeds that failed | symptom |
| --- | --- | --- | --- | --- |
| a node is moved and back | a peer's confirming the hint, and the checks of incarnations | folders | 1, 2 and 3, of 3 | Seed 2 lost 18 batches with receipts on the move back. Seeds 1 and 3 lost 2 and 8 to a foreign folder's hint. |
| a foreign folder at a site | the log's id and epochs in a node's status | folders | 1 and 3, of 3 | The nodes hold different batches, after the folder with the damaged checkpoint. |
| the same | that, and the cluster's id in the folder's label | slips | 1, 2 and 3, of 3 | The node serves on the foreign folder. No final was wrong. |
| a foreign folder at a hub | the cluster's id in the label | slips | 1 and 2, of 2 | Finals lack the site that the other cluster wrote off. |
| a backup is copied over a hub | `WriteChain`'s checks | store | its one seed | The store opens with writes 1, 2 and 13, and none between. |
| retention is changed in turn | copying the roll-up | retention | all 10 | A node says that a minute has expired which the site must keep. |
| the same | asking the site for the edited value | folders | 1 and 2, of 2 | The edit never takes effect. |

These were **not** found by those tests:

- **A wrong certificate.** Without the check of a renewal, 3 seeds passed. A hub's log showed that it refused the reports anyway,
  because their region was not the named site's. With both sites in one region 2 seeds passed, also without the hub's check of the
  log's history, and we do not know why. The simulator now finds [what the hubs make of it](#three-more-slips).
- A backup copied over a hub, by the whole cluster: 3 seeds passed without `WriteChain`'s checks. [A later test](#the-same-slips-on-real-nodes) finds it.
- Letting records expire on one node's word: 10 seeds passed, since one fault at a time leaves a copy. `RollUpCopiesTest` has that case.
- Keeping the [entries beyond a damaged checkpoint](log-identity.md#entries-beyond-the-checkpoint): 2 seeds passed. The case in
  `WrongFolderTest` loses 19 batches without the mend.

With all mends in place, seeds 1 to 4 of `RandomFoldersTest` and 1 and 2 of `RandomSlipsTest` passed. The build runs seed 1 of each,
which took 66 s and 65 s beside several other clusters. The second test at first had two regions and a smaller foreign cluster, and then
only 1 seed of 3 found the foreign hub folder. Its runs of 3 seeds above are of that version.

## Three more slips

No seed had found a wrong certificate, new sites under old hubs, or a renamed level. `simulate --slips` now draws the first two, as a
family of its own, and `RandomRetentionTest` has a second case for the third. We took each mend out of a copy of the source.

| defect | taken out | seeds that failed | symptom |
| --- | --- | --- | --- |
| a leader has another site's certificate | the hub's checks of a `Hello`'s name, a chain's `Origin` and `KnownLog` | 38 of the 50 odd seeds to 100 | The leader's reports count for both sites. Seed 1 shows the other site at a position beyond its log. Seed 61 gives it 11 records where it has 9. |
| all sites are emptied, and the hubs are not | the check for a fork | all 50 even seeds to 100 | In 21, first seed 4, a site runs and no hub says why it does not count. In the rest, first seed 2, an answer mixes the logs or regresses before that. |
| a level is renamed on all nodes | the schema's part of `Fleet.conflictWith` | 2, 3, 4, 6, 7, 8 and 10, of 10 | A question that names no level is told that a minute has expired. |

**The wrong certificate also broke promises with every mend in place,** on 11 of those 50 seeds. A chain is named by a term and a
serial, so two sites' chains often have one name, and only a chain's first frame says where it comes from.

- In seed 39 the leader went on in the middle of its chain. A hub took its frame for the other site's next one, and showed that site at
  a position beyond its log.
- In ten seeds, such as 9 and 81, the other site was still missing 30 s after the slip was mended. In those two, the hubs had
  refused a chain of the same name as that site's own.

A real node does not get that far, because it refuses a certificate that names someone else. But the hubs relied on that one check.
Now a `Hello` names its sender, and a hub hangs up if the certificate names another. That costs a few bytes a connection, and made
the link protocol version 8. Putting the site into each chain's name would have cost bytes in every frame. With it, seeds 1 to 200
checked 162,350 answers and broke no promise.

Of seeds 201 to 600, only 554 failed: a stream never showed the finals that a hub had on its disk. A stream replays the windows that
have begun when it is opened. That hub heard no site, so it went by its own clock, which was five minutes slow. Now the replay
reaches up to the first time that a site vouches for. The build runs seeds 1 to 16, 39, 81 and 554.

## The same slips on real nodes

The simulator has no TLS, no folders and one cluster id, so four mends were still found by no seed of a whole cluster.
`RandomMaintenanceSlipsTest` draws those slips on eight real nodes under load, each with the fault that makes it harmful. It is a
test of its own, so `RandomSlipsTest` draws what it did. We took each mend out of a copy of the classes.

| defect | taken out | seeds that failed | symptom |
| --- | --- | --- | --- |
| a leader is given another site's certificate, and its link is reset | the node's check of the name | 1, of 1 | The hubs refuse the leader, and the site does not report for 60 s. |
| a backup is copied over a hub while a site is cut off | `WriteChain`'s checks | 1, 2 and 3, of 3 | The hubs' finals differ. One counts 5,400, 5,700 or 6,060 records of 6,000. |
| a level is renamed on a whole site, or everywhere | the node's exit | 1, of 1 | The site does not refuse the renamed level. |
| a new cluster starts on the old folder of one hub or both | the cluster's id in the label | 1 and 2, of 2 | No window of the new cluster becomes final. |

With all mends in place seeds 1 to 3 passed, in 146 to 159 s each beside nine other clusters. The build runs seed 1.

The backup took three tries. At first a restart of the hub made the gap in its store, as in `RandomSlipsTest`, and 2 seeds of 2 passed
without the mend. We believe that the restart hides the gap: a site then begins a new chain, and sends its open windows again.
Now long paths fill the store's write buffer while the hub runs. That found it in 2 seeds of 3, and in all 3 once the first slip waited
for audited windows to be under way.

Each seed starts two new clusters, one with the old schema and one with another. The second alone did not show the label's
absence, since a hub also refuses a schema that is not its fleet's. The renamed level is judged by the refusal, because records expire
only at ten-minute marks. `RandomRetentionTest` shows the wrong answer that follows without it.

## Cost

`skycube simulate --seeds 401..2400` checked 2,292,191 answers, 426,986 of them degraded, in 4,973 virtual minutes. It
took 0.9 s of CPU a seed on a busy machine, and found seed 1054. A fifth of the time is the oracle's; no other part of
the simulator stands out.

## What it does not show

The floors on usefulness are kept by holding a blurred answer back for up to 2 s while sites reply. That is enough in
these scenarios, but it is not a proof: a slower reply lets a wide answer through. Retention and streams with `after`
are not simulated, and a single hub only between a removal and an addition.
