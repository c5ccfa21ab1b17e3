# Leads that nobody has settled

Independent tests saw each of these once, or read it in the code. None has a script with a control.

| part | lead |
| --- | --- |
| sites | On saturated cores, a flood's sealed windows went 32 to 54 s without a revision, and one lacked its final after 115 s. [Deferred merging](bugs/0.3.0/merging-holds-up-reports.md) may have brought that |
| sites | A new node with 256 MB was once not healthy within 120 s. A shipper with `--once` once did not end after a short pause of its site |
| hubs | A stream with outer SQL lacked three finals for over 15 s, under overload. Four reads were answered after a 410 at the same hub, with right rows. A copy from the other hub or an emptied disk would rightly do that, but the run was not kept |
| SQL | A sound query of 0.2.0 can be suspended, such as `row_number() OVER ()` over a sorted subquery |
| SQL | DISTINCT ON with an ORDER BY of its own breaks ties by all columns, as the manual says. DuckDB keeps a subquery's order there |
| sites | After a one-way cut and a power cut of both hubs, on starved cores, a site sent about 30 kB a minute for two minutes, with 1 MB of backlog and a free link. A lighter run did not show it |
| hubs | On starved cores, a hub stayed 503 for over 120 s in three runs, twice while it copied finals |
| hubs | After power cuts of the hubs on starved cores, about 45 large windows were [not final within five minutes](runs/power-cuts.md). They became so after a restart without load |
| sites | A revoked leader without the new `ca.pem` once said 200 at `/health` for 55 s. Three more tries did not repeat it |
| hubs | `skycube status` advises `accept-loss` for a written-off site that returns on a backup |
| port | Where a value's type cannot be told, as for one name in two tables with two types, `round` and `::int` may take DuckDB's rule for ties. Read from the code, and not run |
| alerts | A sliding rule that is longer than the sites keep records raises nothing until a whole window can be answered. Not tried |
| hubs | The seams of the hub cost [about 4% of its CPU](decisions/hub-seams.md) at ten sites. Building every site's standing in each turn is suspected |
| lab | A simulated outage does not hold for a hub that the operator has renamed (seeds 7063 and 7076), so `--absences` adds none there |
| lab | The large Spin case of three sites and two attempts has not run to its end since `votes.pml` was changed, nor has `lab/check`'s `farewells` since its edit |
| hubs | With three sites, a hub away and one site on 64 kbit/s, exact answers [lacked `final` for up to 37 s](runs/checks-after-the-known-losses.md). Every site must record a final then |
| lab | `simulate --operators --seeds 8201727`: the judge probably counts a deletion's sites after one of them has lost its log |
| tests | `bin/test --quick` took about 9 minutes on eight cores. Some 220 more tests are `@Slow` now, and it was not timed again |
| history | An emptied hub copied all, a quarter and none of its archives in bulk in three tries, and the rest window by window. |
| history | Fifty readers at once [take about 20 core-seconds](runs/history-profiles.md), where the aim is 2 s on eight cores. Billing takes 1.6 times Parquet's CPU. No run was on a quiet machine. Results of outer SQL are stored twice |
| hubs | Bundles halve the reports, where a fifth was hoped for: queries with another group column or a percentile stay alone. Shared bounds and flat small views [are not built](decisions/hub-turn.md) |
| hubs | Sliding listings without panes [never hold back their large groups](decisions/unread-large-groups.md). A reader of one row wakes a whole listing |
| bytes | Frames are 0.6% larger than those of 0.3.0, and [half of `steady`'s 2.7%](decisions/small-messages.md) is unexplained |
| sites | A takeover takes 12.7 s, and 14.4 s in a flood, where the aims are 8 and 12. Its slowest receipt and the site's CPU [grew](decisions/failover.md) |
| sites | Sliding queries of 60 slides had windows that were not final 20 s after the traffic, also before slides were shared |
| alerts | `SkycubeProducerSilent` paged for 5 s at a drain's end, for a healthy shipper |
| hubs | **A hub that restarts in a flood** [recovers, but is 24 s stale at 60 sites and 57 s at 150](decisions/restart-in-a-flood.md). A new chain reloads all small listings, twins renew as a group, and `RenewalQueue` and the 50 kB floor are constants. Two rations of reports lost |
| hubs | **300 sites miss the 15 s, and a start of 150 has no margin.** [No single item is large](decisions/hub-cold-start.md), and wider bundles are the only large factor left. A heap of 14 GB has 15.8 GB resident then. Each streamed revision of a long answer syncs a cursor file |
| sites | [The fix of a link's estimate](bugs/0.3.0/pauses-pass-for-a-thin-link.md) has not run on starved cores in its final form. A link under 400 kbit/s to a busy hub may now queue for 2 s, which was not measured |
| tests | The whole suite takes 23 minutes, for a limit of 20. Run `bin/test --record` on an idle machine: the times of 40 s in `testing/class-seconds.tsv` are mostly guesses |
| hubs | On starved cores, a restarted hub was healthy before any site's new chain had arrived |
| bytes | Not built: [distinct counts at their homes](decisions/distinct-counts.md), tails that windows share, and live frames first between the hubs. [Churn](decisions/catalog-differences.md) is 298 kB for 100, a bounded [`stddev`](decisions/same-keys.md) 514 for 500. The queries of the outside probe were not priced |
| bytes | A listing of percentiles that shares its view with a rule, ranking or HAVING still sends every histogram. A trial reports a false `wrong` for a ranking by a percentile |
| bytes | Pressed listings share few counts. At 70 kbit/s six were 18.8 s stale, for 16.0 before (one run each). A hub keeps up to 4.5 MiB more for a chain with such listings |
| lab | The simulator does not fail when a hub refuses an undamaged frame, except under `--siblings`. Its queries over answers have no rule, and their judge missed a cache that was stale by two changes. Boards and followers' scans have no planted bug |
| sites | [Searches](decisions/searches.md) were not timed at 120 million records or on a quiet machine. Without a spare core they still delay receipts. A spilled question holds up the next. Any thread that a question's thread starts inherits its low priority |
| catalog | `query apply` of 10,000 files took 53 to 55 s, where the aim is 40. A query is [compiled about eight times](runs/history-profiles.md) on its way in, and `Alerting.readQueries` sweeps all queries at each change |
| answers | While its source's windows are at different positions, a query over answers keeps lower bounds only for sums of a listing's counts and sums |
| alerts | A rule whose window is shortened fires until its last long window ends. A site's return revises each waiting window of each rule over answers on one core |
| tokens | Each read of a shared query scans all its keys: 18 to 30 ms for 50,000 rows, for each revision of each customer's stream |
| SQL | A standing `arg_min` of a column is 410 for expired minutes, where `arg_max` is answered. [`explain`](decisions/query-costs.md) missed a factor of two for 2 of 19 queries, and the console does not show its estimate |
| console | [At 300 sites](runs/console-test.md), on full cores, the first screen took 2.1 to 3.4 s and the charts 16 to 20 s. A board that is opened after a site was cut off is red throughout. One that is opened within seconds of an alert shows totals of 0 for 15 s, of an earlier span |
| lab | `simulate --visits --siblings --takeovers` on 32 cores ran out of memory mappings, with 65,000 spill files of one page, since its heap of 30 GB is seldom collected. Two `bench` runs that start in one second can pick the same ports |
| hubs | **Without twins, 300 sites [collapse](runs/three-hundred-different-sites.md#next).** Full collections came with under half the heap alive. Ten changes of queries a second fill the hub's thread from 100 sites on, which was not profiled |
| hubs | With one of three sites away, finals waited 8 to 15 s after the other hub's start in the simulator. Nodes do not log slow votes, and the simulator has no judge for an exact and complete answer without `final` |
| Kafka | On starved cores, a member whose topic was made anew once ended with "Kafka has lost records". Probably its last commit of the old topic's offset came after the deletion |
| catalog | [A new definition](runs/last-check-of-0.4-promises.md#what-was-found) can name healthy sites as missing in its first 2 s. While a replacement is unconfirmed, an open window can go from the old definition to the new, also under `after` |
| tokens | A customer with hidden sites who changes hub with `after` [might get an inexact answer after an exact one](bugs/0.3.0/hidden-site-decides-exact.md). That is read from the code, and not simulated |
| all | **[Most of the last check](runs/last-checks-of-0.4.md#not-run) has not run,** and the referee's `outage` failed on full cores. Under faults a small fleet's hub takes 8% more CPU than in 0.3.0 |
| console | The console cannot filter by a value with a NUL |

**Fixes that no independent test has tried to break:** [emptied-hub-revives-loss](bugs/0.3.0/emptied-hub-revives-loss.md) and [route-stalls-each-minute](bugs/0.3.0/route-stalls-each-minute.md) beyond the recorded histories,
the archive's wait in [refused-site-hides-loss](bugs/0.3.0/refused-site-hides-loss.md#an-archive-that-was-made-before-the-refusal), the second rounds of [lambda-parameter-or-column](bugs/0.3.0/lambda-parameter-or-column.md) and [finals-that-no-hub-judged](bugs/0.3.0/finals-that-no-hub-judged.md),
[package-lacks-kerberos](bugs/0.3.0/package-lacks-kerberos.md), [half-renewal-hides-expiry](bugs/0.3.0/half-renewal-hides-expiry.md) and [syslog-ng-drops-dashes](bugs/0.3.0/syslog-ng-drops-dashes.md).
Tests of [copied-final-stays-gone](bugs/0.3.0/copied-final-stays-gone.md) and [stream-skips-withheld-final](bugs/0.3.0/stream-skips-withheld-final.md) on real processes did not hit their races.
The last tightening of the simulator's judges, which a second reader had proposed, was not read again. Many fixes to the fleet were only read.

**What has had no hunt since ace37b75:** OpenTelemetry's Collector, and the systemd units.
