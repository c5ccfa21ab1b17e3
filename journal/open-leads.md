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
| history | Fifty readers at once took 5 to 9 s on three busy cores, where the aim is 2 s. No run was on a quiet machine. Results of outer SQL are stored twice |
| hubs | Bundles halve the reports, where a fifth was hoped for: queries with another group column or a percentile stay alone. Shared bounds and flat small views [are not built](decisions/hub-turn.md) |
| hubs | An unread listing whose groups are all large saves less than half. A reader of one row wakes a whole listing |
| sites | A takeover takes 12.7 s, and 14.4 s in a flood, where the aims are 8 and 12. Its slowest receipt and the site's CPU [grew](decisions/failover.md) |
| sites | Sliding queries of 60 slides had windows that were not final 20 s after the traffic, also before slides were shared |
| alerts | `SkycubeProducerSilent` paged for 5 s at a drain's end, for a healthy shipper |
| hubs | **A hub that restarts in a flood** [recovers, but is 24 s stale at 60 sites and 57 s at 150](decisions/restart-in-a-flood.md). A new chain reloads all small listings, twins renew as a group, and `RenewalQueue` and the 50 kB floor are constants. Two rations of reports lost |
| hubs | **The first minute at 150 sites was 20 s stale, where it had been 13.7 s,** [cause unknown](decisions/hub-under-load.md). 300 sites use only 6 of 8 cores. Each streamed revision of a long answer syncs a cursor file. The harsh mix and churn have not run |
| sites | **On three full cores, 25 of 27 windows of a p99 listing never became final,** while a site with a 300 ms link sent 25 kB a minute with 1.6 MB of backlog. [Not traced](runs/histories-of-rank-searches-on-full-cores.md), and no test. So finals by rank under faults are checked on real processes for one window only |
| hubs | A small fleet's hub takes [37% more CPU than in 0.3.0](runs/checks-after-formulas-and-ranks.md). The cause was not looked for |
| tests | The whole suite takes 23 minutes, for a limit of 20. Run `bin/test --record`. Changes to `DerivedQueriesUnderFaultsTest`, `DerivedQueryJudge` and the console's checks have had no second reader |
| hubs | On starved cores, a restarted hub was healthy before any site's new chain had arrived |
| bytes | Not built: [distinct counts at their homes](decisions/distinct-counts.md), tails that windows share, and live frames first between the hubs. [Churn](decisions/catalog-differences.md) is 298 kB for 100, a bounded [`stddev`](decisions/same-keys.md) 514 for 500. The queries of the outside probe were not priced |
| bytes | A listing of percentiles that shares its view with a rule, ranking or HAVING still sends every histogram. A trial reports a false `wrong` for a ranking by a percentile |
| bytes | Pressed listings share few counts. At 70 kbit/s six were 18.8 s stale, for 16.0 before (one run each). A hub keeps up to 4.5 MiB more for a chain with such listings |
| lab | The simulator does not fail when a hub refuses an undamaged frame, except under `--siblings`. Its queries over answers have no rule, and their judge missed a cache that was stale by two changes. Boards and followers' scans have no planted bug |
| sites | [Searches](decisions/searches.md) were not timed at 120 million records or on a quiet machine. Without a spare core they still delay receipts. A spilled question holds up the next. Any thread that a question's thread starts inherits its low priority |
| catalog | `query apply` of 10,000 files took 53 to 55 s with 128 requests at once, and was not timed with 512. A confirmation of a replacement that stays unsent for a whole window, at a hub that then loses its disk, could still be withdrawn (read from the code) |
| alerts | A rule whose window is shortened fires until its last long window ends. A site's return revises each waiting window of each rule over answers on one core |
| tokens | Each read of a shared query scans all its keys: 18 to 30 ms for 50,000 rows, for each revision of each customer's stream |
| SQL | A standing `arg_min` of a column is 410 for expired minutes, where `arg_max` is answered. [`explain`](decisions/query-costs.md) missed a factor of two for 2 of 19 queries, and the console does not show its estimate |
| console | A board's charts have not been seen with 300 sites, and their cost at a busy site is not measured. The console was not tried with a shared query |
| tests | `ClusterTest`'s hand-over must finish two restarts within a window, and failed once at a load of 140. `SampleMaker` stores no bundle, archive, board, replacement, formula or query over answers |
| console | The console cannot filter by a value with a NUL |

**Fixes that no independent test has tried to break:** [emptied-hub-revives-loss](bugs/0.3.0/emptied-hub-revives-loss.md) and [route-stalls-each-minute](bugs/0.3.0/route-stalls-each-minute.md) beyond the recorded histories,
the archive's wait in [refused-site-hides-loss](bugs/0.3.0/refused-site-hides-loss.md#an-archive-that-was-made-before-the-refusal), the second rounds of [lambda-parameter-or-column](bugs/0.3.0/lambda-parameter-or-column.md) and [finals-that-no-hub-judged](bugs/0.3.0/finals-that-no-hub-judged.md),
[package-lacks-kerberos](bugs/0.3.0/package-lacks-kerberos.md), [half-renewal-hides-expiry](bugs/0.3.0/half-renewal-hides-expiry.md) and [syslog-ng-drops-dashes](bugs/0.3.0/syslog-ng-drops-dashes.md).
Tests of [copied-final-stays-gone](bugs/0.3.0/copied-final-stays-gone.md) and [stream-skips-withheld-final](bugs/0.3.0/stream-skips-withheld-final.md) on real processes did not hit their races.
The last tightening of the simulator's judges, which a second reader had proposed, was not read again. Many fixes to the fleet were only read.

**What has had no hunt since ace37b75:** OpenTelemetry's Collector, and the systemd units.
