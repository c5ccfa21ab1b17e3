# The independent checks, and all their runs

Area: tests and the lab.

[promises-checked.md](../../lab/check/README.md) says how to run the check today. This entry has its history up to release 0.1.0, with the
check as it was then. [The check of leases, votes and alerts](check-of-leases-and-votes.md) goes on from there.

This check was written from the documents alone, without reading Skycube's sources. It shares no code with the product
or its tests: [`lab/check`](../../lab/check) is plain Python 3.11, with traffic, link proxies and faults of its own, and
SQLite as the oracle. It knows the system only through `skycube init`, `site`, `hub` and HTTP.

```sh
lab/check/all --seed 7               # every scenario but `outage`, three at a time: about 27 minutes
lab/check/run partitions --seed 7    # one of them: 2 to 6 minutes
lab/check/run outage                 # 33 minutes
lab/check/run calm --again FOLDER    # judges a kept record once more
```

A run starts three sites and two hubs, and records what its clients send and get back while things fail. Then it stops
the cluster and holds the record against each promise. It keeps the record, the nodes' logs and a `report.txt` in a
temporary folder, and the data folders too if it failed. A seed fixes the queries, the keys and the faults drawn, but
not the timing.

`all` shares out `--cores` among the runs that go `--at-once`, each of which needs four cores and 8 GB. It starts them
30 s apart and prints one table. It deletes all data folders, and keeps the record and the logs only of a run that failed.

What an operator can do wrong was checked separately: see [the journal](operator-checks.md).

## What is recorded

- **Producers**, two or more per site, 100 to 3,000 records/s per site, and floods besides. They retry on other nodes, repeat saved batches and
  reuse numbers. One in each site also sends bad lines, gzip, and times from 6 days behind to 9 minutes ahead.
  Times ahead keep slices open, which [makes followers total records](../../docs/cube.md), so the last ten short scenarios send
  them to one site at most.
- **Keys** are skewed (exponents 0.5 to 2, with favourites that differ by site and move every 20 s), flat so that nearly
  all counts tie, hostile (NUL, quotes, line breaks, characters that sort differently in UTF-16), or a flood. Others
  rise suddenly at one site, tie only once the sites are added up, leave four records in five to one key, change
  rank every 3 s, tie by the ten thousand, tie in steps that every LIMIT cuts through, or vie for the last places of a top 100.
- **[Thirty queries](../../lab/check/queries.py)**: top and bottom lists, ranking by a ratio, a difference or an extreme,
  HAVING, nulls, percentiles per domain, mixes of `site` and `region`, windows of 5 to 45 s, sliding, `bounded`, and
  refreshes of 1 to 10 s. Some scenarios put them over windows of up to 390 s. `dominoes` and `lulls` have eight top 100s of their own.
- **Readers** for each query: one polls and pages each hub, one streams, and one changes hub at every answer, with
  `after`. Another puts the queries to `/v1/sql` at hubs and site nodes. At the end every node exports its records.
  In `browsers`, others take a first page, wait 25 s, and read on to the last row. There and in `arrears` they hold
  their cursors while the hub is killed and restarted. Those of final answers and the others are counted apart.

| scenario | what happens |
| --- | --- |
| `calm` | no fault; all queries on hostile text; bad requests, tokens, strangers at the TLS ports, `since`, an old cursor |
| `leaders` | leaders killed, or paused for up to 62 s; all three nodes of a site killed, then paused |
| `disks` | nodes return on empty, old and bit-flipped disks. The hard case: A and B commit while C is down, A dies, B returns on an old copy |
| `blackout` | the hard case with all hints lost; both hubs restart with every link cut; all nodes of each site die, and the leader returns on a bad disk |
| `newcomers` | producers that are new, or send only every 17 s, begin at a node that has just stalled |
| `hubs` | each hub killed or paused, one rolled back, both killed; queries added, deleted and redefined meanwhile |
| `amnesia` | a hub's disk damaged; one hub wiped while the other is dead; both wiped |
| `partitions` | ways to a hub cut, also in one direction; the hubs parted, with one name given twice; a site cut off |
| `flooded` | all links at 2 Mbit/s, while one site gets 2,500 new 200-character paths a second |
| `starved` | links at 40 to 400 kbit/s, with a flood and resets |
| `storm` | faults drawn from the seed, overlapping at every site, link and hub, while queries are added |
| `years` | records kept for 20 s through a longer cut with one hub dead; `lateness`; `until`; a write-off |
| `marathon` | each site's leader killed or paused four times, under windows of 35 s, 55 s by 5 s, and 2, 5 and 6.5 minutes |
| `homecoming` | every site cut off for about a minute; leaders change during that, at the return, and in the backfill; queries added meanwhile |
| `heirs` | followers that began on an empty disk become leaders; panes deleted and damaged under running nodes; then both hubs wiped |
| `deluge` | all links at 2 Mbit/s and all sites flooded, while each hub restarts and a leader dies |
| `pileup` | all sites return at once on 2 Mbit/s, to hubs that are apart and have new queries; then leaders and a hub's disk are lost |
| `handover` | five times a hub returns, and within 7 s the other is killed, paused, cut off from it, left 40 kbit/s to it, or cut off from all sites |
| `browsers` | listings of up to 60,000 long paths are paged slowly, while the hubs restart in turn, one on an old disk, and their link is squeezed; queries added during outages |
| `arrears` | a site is cut off for 110 s under windows of 5 to 15 s, and returns on 2 Mbit/s while its hub restarts; its leader changes twice; queries added meanwhile, also at hubs that are apart; cursors held over three restarts |
| `dominoes` | five times, all three sites lose a leader or a way to a hub within seconds of each other; twice on 2 Mbit/s, and once while a site has no traffic |
| `lulls` | one site has no traffic, and later a batch every 17 s, while leaders and a way fail; then all sites fall silent for 25 s, with the hubs apart, and wake at once |
| `outage` | a site cut off for 30 minutes, while its leader and a hub lose processes and disks; it returns on 2 Mbit/s |

**The checks can fail.** After `calm`, [26 lies](../../lab/check/tamper.py) are planted in its record, one at a time: a count
off by one, a record lost or doubled, a `through` that falls, and so on. The run fails unless the right check objects to each.

## The promises

From [promises.md](../../docs/promises.md), [api.md](../../docs/api.md), [ingest.md](../../docs/ingest.md), [sql.md](../../docs/sql.md),
[operations.md](../../docs/operations.md), [cube.md](../../docs/cube.md), [site-log.md](../../docs/site-log.md) and [architecture.md](../../docs/architecture.md).
The last column has the names that a report uses. A dash means that this check does not
test the promise, which says nothing about the project's other tests.

| | promise | check |
| --- | --- | --- |
| | **Nodes** | |
| 1 | Nodes start in any order, with one command for a new, current, emptied or old folder | `nodes-return` |
| 2 | Killing a node is always safe, and a node stops itself only when it cannot trust its state | `nodes-stay-up`, all below |
| 3 | All wide-area traffic is TCP to `link` or `via`, and no node is told a link's capacity | every cut and squeeze; `missing` |
| 4 | `link` and `log` use mutual TLS | `mutual-tls` (no certificate only) |
| 5 | Each token opens only its own paths, is readable only by its owner, and is not logged; `/health` and `/metrics` need none | `tokens` |
| 6 | Errors are problem documents with a `detail` | `refusals`, `bad-lines`, `pages` |
| 7 | HTTPS, named operators' tokens, revoking, renewing certificates | – |
| 8 | A wrong clock costs time, not answers | – |
| | **Records** | |
| 9 | What has a receipt survives crashes, pauses, and one lost, damaged or old disk at a time | `nothing-lost`, `saved-at-last` |
| 10 | It is fsynced on two nodes first, so it survives loss of power, and partitions within a site | – |
| 11 | A node on such a disk is 503 until it has caught up, and the site waits for the only node that has a record | `waits-for-the-record`, `export` |
| 12 | Later batches have larger positions | `positions` |
| 13 | A record is booked at `max(ts, sealed_before)`, counted once, and reported if late | `booking`, `nothing-twice`, `late-count` |
| 14 | A punctual record is not late, also through failures of nodes, and with a site's own `lateness` | `punctual` |
| 15 | A bad line costs only itself, and the first 100 are listed. No good line is 400, and over 16 MiB is 413 | `bad-lines` |
| 16 | The newest batch sent again, anywhere, saves nothing and gets the same receipt | `same-receipt`, `nothing-twice` |
| 17 | An older number, or the same on another body, is 409 with `newest_sequence` | `conflict` |
| 18 | 429 and 503 carry `Retry-After` | `retry-after` |
| 19 | A producer is remembered for 7 days. A full disk is 507. Overload is 429, within bounded memory | – |
| 20 | zstd, JSON arrays, OTLP, `/v1/rejected`, and the shipper's exactly-once | – |
| | **Queries** | |
| 21 | A query means what DuckDB returns; ties go by the group columns' UTF-8 bytes, nulls last, `/ 0` is null | `exact` (SQLite stands in) |
| 22 | Other SQL, and windows, slides or refreshes out of range, are 400 | `refusals` |
| 23 | PUT is 201, 200 for the same definition, 409 for another | `registration` |
| 24 | Windows are half-open, at multiples of the slide, from the next one at the latest, or from `since` | `first-window`, `exact` |
| 25 | An acknowledged query is on two machines and soon at both hubs. A deleted one stays deleted | `queries-survive` |
| 26 | Of one name given twice, the older keeps it and the other lives on as `NAME~ID` | `queries-survive`, `exact` |
| 27 | With room, an open window is revised every `refresh` | `refresh` (4 s of tolerance) |
| 28 | With room, a query without LIMIT, HAVING or percentiles is exact in open windows | `live-exact` |
| 29 | A costly query never delays cheap ones | `fresh`, in `flooded` |
| 30 | Nor does it blur them | `useful-…`, in `flooded`; exactness is not checked there |
| | **Answers** | |
| 31 | An answer is about exactly the batches up to each `through`, and with `exact` it is their truth, in order | `exact` |
| 32 | `complete` means that the whole window is covered, and `through` then stays | `complete`, `no-regress` |
| 33 | Every site that WHERE leaves in is in `sites` or `missing` | `every-site-named` |
| 34 | A site out of reach for 15 s is missing, and a healthy one is not | `missing` (2 s of tolerance), `not-missing` |
| 35 | Degraded rows are ordered by their estimates | `order` |
| 36 | A value without bounds is exact; otherwise estimate and truth lie within them | `bounds` |
| 37 | A row that may not belong has `_maybe`, and there are at most twice LIMIT | `maybe` |
| 38 | `unlisted` bounds every true row that is not listed | `unlisted` |
| 39 | `rollups` are true of all matching records | `rollups` |
| 40 | `degraded_by` says what a site gave up | – |
| 41 | Final means exact with every site complete. It never changes, and is the same at both hubs | `final-means`, `finals-agree` |
| 42 | The four rules of no regress hold at one hub, across its restarts | `no-regress` |
| 43 | With `after` they hold across hubs and lost disks, with 503 for at most 15 s | `after`, `after-soon` |
| 44 | A hub on an empty or old disk is 503 at first, and regains queries and answers by itself | `queries-survive`, `finals-agree`, `answers` |
| 45 | Pages add up to `row_count`; a cursor keeps its revision for 30 s; a window out of range is 404 | `pages` |
| 46 | A stream never skips a final | `stream-finals` (no slow reader) |
| | **Time** | |
| 47 | A batch is covered at each running hub within 15 s, at a tenth of the link, and through the loss of a node, a hub, the hubs' link or one way to a hub | `fresh`, `answers` |
| 48 | That holds for a new query from 15 s on, and from 15 s after a site's return | `fresh` |
| 49 | Without faults a window is final within 30 s | `final-soon` |
| 50 | After an outage of 30 minutes, windows are final within 20 minutes | `final-at-last` (allows only 150 s) |
| 51 | If that cannot be, the hub says how long it will take | – |
| 52 | A top 100 lists 99 of the true 100, with bounds at most 2% wide | `useful-top` for the value that it is ranked by, `useful-top-others` for the rest |
| 53 | Groups of 0.02% are listed, counts 2% and ratios 0.01 wide at most, and `unlisted` is finite | `useful-groups` |
| 54 | A percentile over a site or region is at most 3% wide | `useful-percentiles` |
| | **Looking back, and over the years** | |
| 55 | `/v1/sql` answers in the same form, at a hub or at any site node | `looking-back`, and 31 to 39 |
| 56 | An export holds exactly the records booked in its span | `export`, `nothing-lost`, `nothing-twice` |
| 57 | Nothing expires while a query needs it at either hub | `final-at-last`, `exact`, `looking-back`, in `years` |
| 58 | A site is outside the windows beyond its `until` | `every-site-named` |
| 59 | Windows become final without a site that is written off, and name it. That never happens by itself | `written-off` |
| 60 | An expired span is 410 (the check allows that, but does not demand it). Other schemas. A site's `since`. Answers as Prometheus metrics | – |
| | **Added at the second reading** | |
| 61 | Followers copy the leader's totals, and one that takes over gives the same answers in time, even if it began on an empty disk | `exact`, `finals-agree`, `fresh`, in `marathon` and `heirs` |
| 62 | `views-` files may be deleted at any time, and a damaged one never gives a wrong answer | `exact`, `bounds`, in `heirs` |
| 63 | Windows over 5 minutes, made of coarser panes, are as true as any | 31 to 39, in `marathon` (minutes, not hours) |
| 64 | A hub keeps a wide answer back only as long as freshness allows | `fresh`, `refresh`, `useful-top`, in `marathon` and `heirs` |
| 65 | The 15 s hold while many sites catch up or are flooded at once, and no backlog waits for ever | `fresh`, `final-at-last`, in `pileup` and `deluge` (three sites only) |
| 66 | A site node's `/v1/sql` is exact, also while it is cut off | `site-exact` |
| 67 | The estimate of a count or a sum is its lower bound, and a share stays within 0 to 1 | `estimates` |
| 68 | A restarted process needs only one other node, and a lost hint costs only time | `saved-at-last`, in `heirs` and `blackout` |
| 69 | The cheapest query becomes final first. A change of leader holds finals for about half a minute | – |
| 70 | A stream begins with the newest final, takes `after`, is never silent for over 3 s, and ends with `deleted` | – |
| 71 | Queries with one view share its bytes. Owners, `/v1/explain`, `/v1/status`, and an export's headers | – |
| 72 | The roll-up answers after records have expired. A sum is exact beyond 2^63. `accept-data-loss` | – |
| 73 | A hub rations the sites' backlog without holding up refreshes, and merges on disk what outgrows its memory | `fresh`, `nodes-stay-up`, `exact`, in `deluge` |
| | **Added at the third reading** | |
| 74 | No first page is refused for want of room for cursors, unless neither heap nor `cursors/` has any | `pages` |
| 75 | No cursor is dropped early, and a revision that has moved to disk gives the same rows in the same order | `slow-pages`, `exact`, `order`, in `browsers` |
| 76 | A hub that missed frames copies from the other, and so honours `after` | `after`, `after-soon`, in `handover`, `browsers` and `deluge` |
| 77 | If the relay is cut or lags, a site sends to both hubs, also to one that has just returned | `fresh`, `not-missing`, `answers`, in `handover` |
| 78 | `cursors/` stays within its limits, and what a process finds there it keeps for 35 s. A stream waits when a first page would be refused | – |
| | **Added at the fourth reading** | |
| 79 | A cursor's 30 s hold across a restart of its hub. That of a final answer is good at either hub while the query exists and the answer is kept. None gives rows of another revision | `open-cursors`, `lost-disk-cursors`, `final-cursors`, `moved-cursors`, `pages`, in `arrears` and `browsers` |
| 80 | Likewise for a cursor of `/v1/sql`, at a hub or a site node | – |
| 81 | While a span's records are kept, `/v1/sql` answers anything about it, unless it is too costly (422) or busy | `looking-back` (429 and 503 are always excused) |
| 82 | A site that owes many short windows makes them all final, also for queries that it first hears of on its return | `final-at-last`, `exact`, `fresh`, in `arrears` |
| 83 | A site goes on saving, punctually, while it is cut off | `saved-at-last`, `punctual`, in `arrears` and `outage` |
| 84 | Damage to a frame costs only time. Nodes with other versions of the link protocol refuse each other | – |
| 85 | A cluster may have one hub. A site can be added without restarting the others. A node refuses a folder with other fields (exit 2) | – |
| 86 | An unknown key in a request or the topology is an error. An error in SQL has its line and column. SQL's limits of size | – |
| 87 | Text of up to 16,384 bytes, CRLF, a byte order mark and blank lines are accepted. A batch that was 400 does not use up its number | – |
| 88 | `/metrics` holds nothing from any record. A stream that is 60 s behind, or whose token is revoked, is disconnected | – |
| 89 | Finals expire after their retention. All nodes of a site expire the same records. A hub on a full disk stops | – |
| 90 | `query watch` changes hub without regress and without skipping a final. The commands' exit codes | – |
| | **Added at the fifth reading** | |
| 91 | A site without traffic is not missing, and goes on sealing. Finals still come in time, and bounds stay narrow | `not-missing`, `final-soon`, `fresh`, `useful-top`, in `lulls` |

`lulls` was reviewed independently, and asks for nothing that is not promised. It times finals only before its first fault, so
not while all sites are silent.
The deadlines count as owed under one fault at a time, squeezes aside. Everything else is checked under any overlap.
No 410 within 30 s is excused. A cursor into an answer that is not final does not outlast its hub's disk, so **`browsers` fails** with
`BROKEN lost-disk-cursors` when it holds one over the rollback, as it now always does. Earlier versions of the check printed that as a known breach and
passed, as in the results below. Not provoked are a power cut, and a final's cursor whose query is deleted or whose look back comes
without its body: `MoverTest` and `CursorsTest` have those.
The rates are a small fraction of those that Skycube is built for, and all nodes share one machine and one clock.

## Results

### Recorded histories, before and after the mending of bugs

A second independent check, which is not in this repository, records what clients send and get back while real processes fail, and holds
that against [the numbered promises](../../lab/check/promises.md). **No run in this first table lost or doubled a record, gave a false bound or a wrong final, or regressed.
But each failed a lesser check.** Each had three cores, which were often saturated, so a missed time limit proves little.

| scenario, seed | commit | what failed |
| --- | --- | --- |
| six runs of storms, stalls, starved links and power cuts | 1aec90c | time limits in all; after a hub's pause, 404 and 503 for windows that had begun |
| hubs 1 | f514f2b | a cursor over a lost disk; one question named healthy sites as missing |
| missed change 1 | f514f2b | one refused connection, which the check had caused |
| old disks 1 | 0cccbde | a cursor over a lost disk |
| expiry 3 | b223d3a | five 503s at a restarted hub; one answer 15.3 s stale; status pages took up to 1.4 s |
| storm 1 | 6f2feb0 | eight such 503s; a site was named missing after 19.4 s; four cursors over a lost disk; status pages took up to 3 s |
| regions 2 | 6f2feb0 | status pages took up to 1.6 s |

Six more runs, made while the fixes were under way, also failed only on time limits, 503s, cursors, and a site's answer by region that was
rightly not final. In the worst, answers were 24 s stale just after a hub's restart, and 20.7 s just after a partition had healed.

Later runs had two to four cores each, on a machine that was often saturated. "503" is the refusal after a hub's start, and "cursors" the known issue.

| scenario, seed | commit | what failed |
| --- | --- | --- |
| calm 1 | a5d0471 | nothing |
| hubs 1, nodes 8101, clocks apart 8106, missed change 1 | a5d0471 | status pages took over 1 s |
| expiry 1, regions 2, short lives 8107 | a5d0471 | 503; in the last two also status pages |
| expiry 4, missed change 1 on two cores, old disks 1, full disks 8203 | a5d0471 | time limits |
| storm 1 | a5d0471 | time limits, cursors, and [a stream's earlier windows](../bugs/0.1.0/stream-shows-earlier-windows.md) |
| old disks 8112, power 8102, lost unsynced writes 8201 | a5d0471 | cursors; in the last two also 503 and status pages |
| write-off 8105, dying disks 8204 | a5d0471 | 503; the refusals of a written-off site and the exits on a dead disk, which are meant |
| frozen disks 8202 | a5d0471 | [a slow hub named no site as missing](../bugs/0.1.0/stale-site-not-named.md) |
| links 9303, far clocks 9305 | 6bbc67b | nothing |
| crowd 9304 | 6bbc67b | cursors |
| starved 9301 | 6bbc67b | two bounds were wider than they need be; the cause is not known |
| flood 9302 | 6bbc67b | answers up to 34 s late, at a load of over 100. A second run, on free cores, passed |
| a flood on small disks, 9306 | 6bbc67b | **[wrong finals](../bugs/0.1.0/no-room-makes-wrong-finals.md)**, and time limits |
| hubs 1, expiry 4 | 7a7c776 | nothing |
| storm 1 | 7a7c776 | two one-time questions named a sound site as missing |

The third check had three or four cores for each run, again often saturated. No run lost or doubled a record, or gave a false bound or a wrong final.

| scenario, seed | commit | what failed |
| --- | --- | --- |
| regions 2, nodes 733, short pauses and clock steps 734 | 92a5641 | nothing |
| missed change 1, old disks 1 | 92a5641 | cursors |
| expiry 1 | 92a5641 | a one-time question timed out just after the start, and named a sound site as missing |
| expiry 3 | 92a5641 | answers up to 17.1 s late, and `after` refused for over 15 s |
| power 731 | 92a5641 | answers up to 17 s late; [exact and complete answers that were not final](../../docs/fleet.md#when-an-exact-and-complete-answer-is-not-final) after both hubs had rebooted |
| write-off 732 | 92a5641 | cursors; the refusals of a written-off site, which are meant |
| flood 9101 | 6a54d21 | answers up to 42 s late, and wide bounds |
| storm 9102 | 6a54d21 | answers up to 30 s late, mostly after the faults had ended; the cause is not known |
| starved 9103 | 607b403 | one status page took 1.3 s |
| storm 9201 | 9e1b1f8 | wide bounds and slow status pages; a flooded leader with 384 MB spent 37 s collecting garbage, and two windows were not final when the check ended |

The fourth check added dying disks, lost unsynced writes and flipped bits, again on three to five cores. No run lost or doubled a record, or gave a false bound or a wrong final.
Its tester's own scripts did find [a wrong final at a site](../bugs/0.1.0/full-disk-empty-final.md), among other bugs.

| scenario, seed | commit | what failed |
| --- | --- | --- |
| storm 9301, hubs 9302, sick disks 90703, sick storm 90705, large batches 90706, clocks apart 90708, flipped bits 90709 | 45d0eb7 | nothing |
| storm 90701, lost unsynced writes 90702, sick disks with expiry 90704 | 45d0eb7 | cursors; in the last two also an exact and complete answer that was not final |
| across a full hour with short retention, 90707 | 45d0eb7 | [a new query's open window became 410](../bugs/0.1.0/retained-lacks-new-query.md); 337 answers not marked final and four 503s, whose samples fit the documented limits |
| nodes 4711 | between those | answers up to 16.8 s late at a load of 66, after [two elections of two terms each](../bugs/0.1.0/slow-vote.md). It was not repeated after that was changed |
| flood 9402, power 9403 | 1d22c49 | nothing |
| storm 9401 | 1d22c49 | one cursor |
| write-off 9404 | 1d22c49 | cursors; the refusals of a written-off site, which are meant |

The other scenarios were not run on 1d22c49, and no scenario on a later commit. The 109 outside scripts that show the bugs which have been mended ran on 1d22c49, at a load of
about 100. Of them 103 passed at once. One lacked a library, and four were too slow in setting up; those five passed when they were run again. In one, a flood's windows were not final after 210 s.
It passed on idle cores, and on 317055f. The commit that failed had [a limit that was later taken back](../bugs/0.1.0/refreshes-wait-at-slow-hub.md), and the cause was not found.

An outside harness ran these larger workloads, on a machine that was full. Where answers were late, they also named sound sites as missing.

| workload | commit | cores | result |
| --- | --- | --- | --- |
| kills, pauses and lost disks at three sites | 92a5641 | 10 | passed |
| 400 queries at 200,000 records a second, on squeezed links | 92a5641 | 10 | failed: up to 34 s late, and one site saved only 97.5% in time |
| the same at a quarter of the rate | 2259389, 9e1b1f8 | 7 | failed twice: up to 48 s late, and only 78% saved in time |
| alert rules at eight sites | 92a5641 | 10 | failed: up to 45 s late |
| the same at a fifth of the rate | 2259389 | 7 | passed |
| a flood at three sites, at a quarter of the rate | 9218c8f | 7 | passed |
| a flood at two sites under 400 queries, three runs | 0c61e1b and later | 6 or 7 | failed each time. Twice answers were late, by up to 15.4 and 23 s. Once some windows were not final after four minutes, on cores that other runs shared; in the other two that took 194 s after the flood |
| a flood at ten sites under 400 queries | 86df335 | 25 | failed: 40 s late at p99 and 120 s at worst, and one window not final after seven minutes |
| a flood at three sites, at the full rate | 45d0eb7 | 8 | passed: at most 11.7 s old |
| a site cut off for 30 minutes under 400 queries | 45d0eb7 | 8 | passed: at most 13.0 s old, and final 109 s after its return |
| a flood at two sites, with both hubs on one crowded core, with and without 03a2326 | after 45d0eb7 | 4 | failed both times: up to 15.7 and 21.6 s late |
| kills, pauses and lost disks at three sites | 317055f | 8 | passed: at most 8.5 s old |

The flood at ten sites has not been run again, and sixty sites not at all since the bugs were mended.

The alert rules also ran for two minutes on 32 idle cores, three times each on 1aec90c and 92a5641. All six kept every promise, with answers at most 6.1 s
old. The fixes between those commits cost nothing that showed: 14.7 and 14.8 CPU-seconds for a million records, and 391 and 369 kB for a site's minute, at the median.

Before that, ten flooded sites under 400 queries ran twice, on about 25 busy cores. On a5d0471, 292 windows were not final after seven minutes. On 4a1db48 all were, but answers
were up to 66 s late. In neither did a node die, or was a final wrong that was checked. `lab/check/all` has not been run since these fixes.

### This check

**On 7e4b93e, 17 of the 22 short scenarios passed** with seed 41, two at a time on virtual machines of 8 cores, at loads of 14 to 26.
Nothing was lost or doubled, and no value or bound was false.

| scenario | failure |
| --- | --- |
| `browsers` | 4 of 4 cursors held over a lost disk were 410 |
| `marathon` | 1 of 610 top lists had a wide row |
| `disks` | answers were up to 19.9 s stale, and 21 of 134 top lists were wide |
| `flooded` | answers were up to 19.1 s stale, 9 of 186 top lists were wide, and one request got 503 |
| `years` | the cluster started too late for the script, which stopped |

To see whether that was new, `flooded` then ran on f154711 and a newer commit side by side, 15 times. The older failed 8 times. 61e3aea
failed 9 of 12, and fc86e34 2 of 3. Once a HAVING query was 125 s behind, and once a window was not final in time; both were on 61e3aea.
Alone on such a machine, 61e3aea passed three times of three.

The last independent run of this check was of 6e9e617, with the check unchanged. It ran the 22 short scenarios and `outage`
with a new seed, and once each the five runs that had failed on a916592. Up to five ran at a time, each on four cores of its own,
at a load of about 35. `all --seed 25 --at-once 4` took 23 minutes. No failed run was repeated.

**All 31 runs passed, with 311,545 answers.** One had a known breach, and one came close to the 15 s.

| scenario, seed | answers (degraded) | longest wait for coverage | result |
| --- | --- | --- | --- |
| `browsers` 25 | 7,466 (122) | 11.7 s | passed, with a **known breach**: all 3 cursors of open answers held over a rolled-back disk were 410 |
| `flooded` 25 | 7,148 (1,742) | **14.9 s** | passed; see Y |
| the other 20, each 25 | 169,412 (19,402) | 13.1 s | passed |
| `outage` 25 | 50,865 (5,274) | 5.6 s | passed |
| `dominoes` 17 and 19 | 19,269 (1,462) | 11.7 s | passed |
| `lulls` 19, 20 and 21 | 38,514 (2,725) | 10.8 s | passed |
| `flooded` 25 again, 26 and 27, to look into Y | 18,871 (4,819) | 13.7 s | passed |

A seed does not fix the timing, so one pass says little about a failure that was rare. A hub is polled every 1 to 3 s,
so the true longest wait can be above the one seen.

### Earlier runs

Every run is counted, oldest first, and every failure named. The number after a scenario is its seed. Letters are
[findings](#findings), and (i) to (vii) are [the check's own errors](#where-the-check-was-wrong). The whole check had 12 short
scenarios up to b76e21d, 17 up to 5decbde, 19 up to 530726c, 20 up to 87a2d6a, and 21 on a916592.

| commit | passed | failed |
| --- | --- | --- |
| | **32 shared cores, at a load of 50 to 230** | |
| 35ec15a | | `calm` 1: A, (i). `disks` 1: A, (ii). `hubs` 1: (ii) |
| b9c7ee1 | `storm`, `leaders`, `amnesia`, `starved`, each 1 | `partitions` 1: A, B. `flooded` 1: C, D, E, (iii) |
| 11bb915 | `newcomers` 1; `outage` 1, all final 26 s after the return | `years` 1: F |
| 13e6d85 | `calm` 2, `storm` 2 | `years` 2: G. `partitions` 2: B |
| df9b802 | `blackout`, `disks`, `storm`, each 3 | `partitions` 3: B |
| 2212ae6 | `partitions` 2, `blackout` 1 | `years` 2: H, (iv). `flooded` 1: D, I |
| 9c274f9 | `storm` 4 and 5 | |
| 453ec98 | 8 of the 12 with seed 1 | `storm`: J. `partitions`: D in one answer. `flooded`: C, D; see (v). `amnesia`: K |
| 41c68f4 | | `flooded` 1: D in 11 of 145 top lists |
| 80f581b | `storm` 1 | |
| | **Virtual machines of their own** | |
| 5acbecd | 10 of the 12 with seed 7 | `flooded`: D in 5 of 158 top lists and 3 of 382 other answers. `hubs`: D in 3 of 30 |
| ad038f2 | 9 of the 12 with seed 7 | `flooded`: D in 9 of 183 and 3 of 537. `amnesia`: D in 1 of 22. `leaders`: L |
| b76e21d | 10 of the 12 with seed 7 | `flooded`: D in 9 of 199 and 5 of 407. `partitions`: D in 1 of 87 |
| | **Second reading: two runs on 8 cores, at a load of 30 to 60.** \* At lower rates than now | |
| e6ef2e0 | `leaders`, `disks`, `blackout`, `storm`, each 8; `marathon`, `homecoming`\*, `heirs`\*, `deluge`\*, `pileup`, each 1; `homecoming` 2, `heirs` 2 | `deluge` 2: M, O, D in 1 of 182. `deluge` 3: N, O |
| 41be0dd | `pileup`, `marathon`, `homecoming`, each 2 | `deluge` 2: N, O |
| 079a22b | `heirs` 3, `leaders` 8 | |
| 8e2e096 | | `deluge` 2: M twice, then N |
| df55dea | `deluge` 2, on a quieter machine | |
| | **Two runs on each virtual machine of 8 cores** | |
| c7aca85 | 15 of the 17 with seed 9; `flooded`, `partitions`, `hubs`, `amnesia`, each 7 | `disks` 9: P. `deluge` 2: M, N, O. `deluge` 9, 3, and 2 again: O |
| 5decbde | all but `deluge` with seed 10; `disks` 9, `flooded` 9 | `deluge` 2: N, O, D in 3 of 50 top lists and 1 of 226 listings. `deluge` 9: O |
| | **Third reading: two or three runs on 10 cores, which the first three all but filled** | |
| 10a8a14 | 15 of the 19 with seed 11; `deluge` 2 and 9, `handover` 12, `browsers` 12 | `deluge` 11: Q, D in 32 of 122 top lists and 1 of 344 listings. `marathon` 11: D in 20 of 775, after two sites' leaders were killed. `homecoming` 11: R. `flooded` 11: D in 2 of 186 and 1 of 441 |
| | **Four cores for each run, at a load of 20 to 60** | |
| 530726c | 17 of the 19 with seed 13; `deluge`, `marathon`, `homecoming`, `flooded`, each 11 | `deluge` 13: D in 1 of 52 top lists, 4 s after the other hub's return. `years` 13: S |
| 0ee7a3c | `years` 14 and 13, which met no 410 | `arrears` 14: T in all 71 cursors. `browsers` 14: T in all 4 |
| the same, with cursors kept | `arrears` 14 | `browsers` 14: U; and one known breach |
| c6d74f3 | all 20 with seed 15; `browsers` 14, `deluge` 13, `homecoming` 11 | |
| | **Fifth reading.** The records of its first runs are lost | |
| 87a2d6a | all 20 with seed 17; `dominoes` 18. The results of `outage` 17 and `marathon` 16 are not known | `dominoes` 17: V in 3 of 2,610 top lists, 14 rows in all |
| 87a2d6a again, to try `lulls` | | `lulls` 19: V in 1 and X in 2 of 2,713. `lulls` 20: V in 7 and X in 1 of 2,874 |
| a916592 | 20 of the 21 with seed 19; `outage` 19, `marathon` 16, `dominoes` 20 to 24 | `dominoes` 19: W in 1 of 2,107. `dominoes` 17: W in 2 of 2,530. `lulls` 19, 20 and 21: X in 4 of 2,675, 2 of 2,789 and 1 of 2,767 |

The developers also ran the check, some of it with extra logging. These runs are given as they reported them.

| build | passed | failed |
| --- | --- | --- |
| with only the fix for O | `deluge` 2 twice, `deluge` 9 | `deluge` 2: D in 4 of 56. `deluge` 9: N in 5 of 94, D in 4 of 71 |
| between 5decbde and 10a8a14 | `deluge` 2 and 9, twice each; `hubs` 2, `flooded` 2 | `deluge` 3: D in 2 of 99. `flooded` 2: a hub stalled for 7 s, cause unknown |
| just before 10a8a14 | `deluge` 11 | `deluge` 3: 15.9 s, which led to a bound on the size of a frame of new names |
| 10a8a14 | `deluge` 3, `marathon` 11, on 11 cores each | |
| d449636 | `deluge` 3, `flooded` 11 | |
| with 5f71fc0 | `deluge` 13, 21 and 3, `marathon` 11 | |
| def84c6, eight runs on 32 cores, at a load of up to 75 or more | 19 of the 20 with seed 16 | `marathon` 16: D in 1 of 575 top lists, one row 2.6% wide, while each site had a node killed or paused |

### Findings

No run has shown a record lost or counted twice, an exact value that was wrong, or a bound that missed the truth. All 26
lies were caught each time.

| | promise | what was seen | state |
| --- | --- | --- | --- |
| A | 14 | A producer's first batch took 2.5 to 6 s inside a cold site, and a seal overtook it | fixed in 8253885 |
| B | 34, 47 | With only the upward half of the way to its home hub dead, a site took 14 s to turn to the other, and coverage waited up to 19.5 s | fixed in cf9b65a |
| C | 29, 47 | A flood of long names on 2 Mbit/s held up every query of that site | 13.5 s and 9.5 s after 9b5b46e, but 29.6 s once on an overloaded machine. 10.0 s on c6d74f3 |
| D | 52, 53 | Top 100s had rows, and other answers had groups of 0.02%, more than 2% wide. Those that were looked at held tens of records or fewer | [mended](../decisions/narrow-bounds.md) in `partitions`; last seen on 530726c, in `deluge`. Since 5f71fc0 [sites make way](../decisions/narrow-bounds.md#a-target-that-moved) for replies, and no run of c6d74f3 showed it. Still **open**: that fix is partial, and the README admits the rest. Seen again on def84c6, in `marathon` 16, which passed on a916592. V and W are further cases |
| E | 50 | The flood's windows were not final 150 s after it, which is this check's limit and not the promised one | fixed in 81bc5fc |
| F | 42 | A write-off takes a site out of `sites` | meant; promises.md now says so |
| G | 41, 43 | A write-off at a hub that had been down gave a final that differed from the other hub's; `after` was 503 until the window was final | fixed in f3a3cce |
| H | 59 | Windows that ended before a write-off took 39 s to become final. No time is promised; this check allows 30 s | fixed; `years` has passed since |
| I | 45 | A first page refused for want of memory for cursors was 503, where api.md says 429 | not seen since |
| J | 14 | After 52 s without a quorum and a change of leader, a seal overtook a named producer 13 s before the end of its backlog. Some of its records had stray times | addressed in 0a90906. Not seen since, but it was rare: five runs of six passed before |
| K | 44 | For 3 s after a restart, a healthy hub said 404, "not begun", of windows up to 21 s old | fixed; not seen since |
| L | 14 | Three punctual batches were booked late after a pause. A batch refused with 409 had counted as its producer's progress | fixed in b76e21d; not seen since |
| M | 2, 47 | With 315,000 flood keys from three sites, a hub ran out of its 512 MB and stopped. After its restart a cheap query was 17 s behind | addressed in a29ca37; seen again on c7aca85, but in none of this check's runs from 5decbde on |
| N | 43 | After a hub's restart in a flood, `after` was 503 for a listing until its window was final: up to 83 s, 37 of them after the links had their capacity back | 8e2e096 mended one cause, and since before 10a8a14 a hub copies what it missed. Not seen in this check's seven runs of `deluge` from 10a8a14 on, but it had not shown in every run before |
| O | 45, 47 | First pages of a flood's listings were 503 for want of memory for cursors, for seconds on end, on a heap of 512 MB | addressed before 10a8a14: cursors move to disk. Not seen in any run since |
| P | 47 | After a change of leader, a wide answer was held back until it was 16.9 s stale | fixed in 5decbde |
| Q | 47, 65 | For 45 s after the second hub's return, in which a leader died, 163 of 3,696 looks at a site's coverage found it over 15 s old, up to 34.5 s, at both hubs and in cheap queries too. A hub also said 503, "not begun here", of a window 4.5 s old | seen once, with no CPU to spare. Not seen in two runs each of 530726c and c6d74f3, which had both the bound on frames and more CPU, so **not shown to be fixed** |
| R | 34, 48 | A site returned on 2 Mbit/s and changed leader twice in 18 s. It stayed missing for 25 s | **open**; seen once, with no CPU to spare. Not seen in two runs each of 530726c and c6d74f3, which had more CPU |
| S | 55 | With records kept for 20 s, `/v1/sql` was 410 for five spans that had begun over 90 s earlier, none of them on a minute | the check's error, (vii). The same record passed then, but was not kept for the stricter rule |
| T | 45, 79 | Every cursor was 410 after a restart of its hub, from 5 s after it was given | fixed in 15e895a, unless the answer is not final and the disk is lost too. On c6d74f3, 43 cursors of finals and 32 others outlasted a restart, 20 went on at the other hub, and none was lost |
| U | 28 | 5.5 s after a site's leader was killed, on a link that was not squeezed, two listings of 60,400 paths were degraded at one hub, in 2 of 822 answers. The one whose window was still open 2.4 s later was exact again | seen once, in `browsers`. Addressed in f5c5e11. Two runs have passed since, but three before did not show it either, so **not shown to be fixed** |
| V | 52, 91 | Top 100s had rows more than 2% wide while one site had no traffic and leaders failed | [fixed](../decisions/narrow-bounds.md#a-site-with-nothing-to-say) in a916592. `lulls` had wide rows in both runs before that, and in none of three after |
| W | 52 | A site lost its way to its home hub just before a refresh of 7 s was due, and both other sites lost their leaders within 4 s of that. Its next report was shown at 12 s of staleness. Both hubs then had 8 rows up to 4.8% wide for 0.7 s, and in another run 28 rows for about 2 s | in 2 of 7 runs of `dominoes` on a916592. [Addressed](../decisions/narrow-bounds.md#orders-that-went-down-a-cut-way) in 22458b0 and 0eda49e, and in none of three runs since. That is too few, so **not shown to be fixed**. The README admits a rest of 1 simulated run in 100 |
| X | 52 | Top 100s with no wide row lacked more than one of the true 100, though they were under 6 s stale. `unlisted` was true, and showed it. One ranked by `max` lacked 3 for a whole refresh, until 15.8 s into its window. Others lacked 2 to 28 in the first seconds after all sites woke, over 20 s into an empty window | [fixed](../decisions/narrow-bounds.md#rows-that-were-not-there) in ed85a91 and 6e9e617. It was in all five runs of `lulls` before, once before any fault, and in none of four after. The check counts the 15 s from the window's start, not from its first record |
| Y | 47 | No breach, but little to spare: in `flooded`, coverage waited 14.9 s. That record was not kept. The same seed then gave 13.7 s, just after the links had their capacity back: no query at one hub showed a newer position of the flooded site for 9.6 s | **open**; cause unknown. Two other seeds gave 10.9 and 12.1 s |

### Where the check was wrong

The check itself was wrong in seven places, and was changed after it had failed. Somebody else read the changes, found
that (iii), (iv), (vi), (vii) and the allowance for F excused too much. They were narrowed as that reader asked.

- (i) It gave `/v1/sql` a timeout of 3 s, and then objected to a missing site. It now leaves the default of 10 s.
- (ii) It took the one row of an empty window for a group of 0.02%.
- (iii) It objected to two documented refusals: 422 from a site asked to group its own flood, and 429 for want of cursors.
- (iv) It wanted a final at once after a write-off, though the hub first asks its peer.
- (v) Its proxies shared a process with its clients, and carried 1.92 Mbit/s instead of 2 while those parsed large
  pages, perhaps less in `flooded`. From the run of 41c68f4 on they have their own process. They may now also make up
  for 50 ms of lost time, which gives an idle link a free burst of that length.
- (vi) It knew the refusal for want of cursors only as 429, which had become 503. That refusal was then excused for 15 s at
  most, and only if a page that needs no cursor came instead. From the runs of 10a8a14 on it is not excused at all.
- (vii) It never accepted 410 from `/v1/sql`. It now does for a span older than the retention, unless the roll-up must answer
  or a standing query needs those records. The last form of this was reviewed at the fourth reading, and still excused too much:
  it saw a need only under a fault that had begun before the span's end and was still in force. So it would have missed records
  that expired under a long window that was still open, under a later fault, or during the backfill. Now a 410 is also refused
  if, for each old slice of the span, a hub was afterwards still waiting for the site in a window over that slice.
  Of the 249 questions in the last two runs of `years`, the old rule would have excused a 410 for 108, and the new one for 93.
  Since the fifth reading, a `complete` site is needed too until the window is final, unless the answer is an exact listing
  without percentiles. And at a hub, a site that is past its `until` excuses nothing. Both steps were checked independently.
  Each excuses only what the one before did: of the 120 questions in `years` 19, the four forms excuse 85, 58, 50 and 46.
  The rule is too strict in two ways that have not mattered. It takes a filter on `bytes` for one that the roll-up must
  answer, and a fault at one site for a need at all. That run met no 410, so it does not show that records expire at all.
