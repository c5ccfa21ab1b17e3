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
| hubs | The seams of the hub cost [about 4% of its CPU](decisions/hub-seams.md) at ten sites. Building every site's standing in each turn is suspected |
| lab | A simulated outage does not hold for a hub that the operator has renamed (seeds 7063 and 7076), so `--absences` adds none there |
| lab | The large Spin case of three sites and two attempts has not run to its end since `votes.pml` was changed, nor has `lab/check`'s `farewells` since its edit |
| hubs | With three sites, a hub away and one site on 64 kbit/s, exact answers [lacked `final` for up to 37 s](runs/checks-after-the-known-losses.md). Every site must record a final then |
| lab | `simulate --operators --seeds 8201727`: the judge probably counts a deletion's sites after one of them has lost its log |
| tests | `bin/test --quick` took about 9 minutes on eight cores. Some 220 more tests are `@Slow` now, and it was not timed again |
| history | Fifty readers at once [take about 20 core-seconds](runs/history-profiles.md), where the aim is 2 s on eight cores. Billing takes 1.6 times Parquet's CPU. No run was on a quiet machine. Results of outer SQL are stored twice |
| hubs | Bundles halve the reports, where a fifth was hoped for: queries with another group column or a percentile stay alone. Shared bounds and flat small views [are not built](decisions/hub-turn.md) |
| hubs | Sliding listings without panes [never hold back their large groups](decisions/unread-large-groups.md). A reader of one row wakes a whole listing |
| bytes | Frames are 0.6% larger than those of 0.3.0, and [half of `steady`'s 2.7%](decisions/small-messages.md) is unexplained |
| sites | A takeover takes 12.7 s, and 14.4 s in a flood, where the aims are 8 and 12. Its slowest receipt and the site's CPU [grew](decisions/failover.md) |
| sites | Sliding queries of 60 slides had windows that were not final 20 s after the traffic, also before slides were shared |
| hubs | **A hub that restarts in a flood** [recovers, but is 24 s stale at 60 sites and 57 s at 150](decisions/restart-in-a-flood.md). A new chain reloads all small listings, twins renew as a group, and `RenewalQueue` and the 50 kB floor are constants. Two rations of reports lost |
| hubs | **300 sites miss the 15 s, and a start of 150 has no margin.** [No single item is large](decisions/hub-cold-start.md), and wider bundles are the only large factor left. A heap of 14 GB has 15.8 GB resident then. Each streamed revision of a long answer syncs a cursor file |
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

## Left by the fixes of 0.5.0

Most were read in the code by whoever made the fix.

### Finals of queries over answers

- Sums of doubles over more than 3 million rows of `answers.NAME` vary in the last bits, as DuckDB's own do and as sql.md says. One thread would mend it, at several times the time. No test shows it, since it comes by chance. The table does name `drained` (DerivedQueriesTest).
- Two edits of one query's slide at the two hubs at once can overlap each other (read, not run).
- A source's windows that are held past their expiry are not copied. If both hubs are emptied in turn while a reader is behind them, those windows of the reader are lost (read, not run).
- A suspended query over answers holds its sources' finals on disk until its own windows expire. No metric shows how far behind it is.
- A lower limit that comes through `USING (window_start)` from a lookup, or under another name through a later branch of a UNION, is not seen among expired windows.
- `OldCutRenewer.isSame` does not compare how a reader merges its source's windows. A reader of 0.4.0 with `max(domain, 3)` was right after the upgrade on processes, but one whose SQL is cut alike with and without merging would not be cut again (read, not run). The mend is to compare `DerivedCut.Source.merges` there.
- Finals of 0 that 0.4.0 made from cleared windows stay as they are stored.
- The random simulator's seeds (`skycube simulate`) run no SQL above the hub. The seeds of `QueryLifeContractTest` stand in for that.

### Open answers over answers

- Over a source with LIMIT, an upper limit, or a floor that only outer SQL tests, the lower bound of a sum falls to that of the final windows while an open one is behind. In the first two cases the true sum can fall too, so rule 3 of "No regress" cannot hold there.
- An open answer over answers can cease to be exact at the same coverage when its hub hears late of an edit of the source. Seen once. It is the open window that changes its definition, one level up.
- A rule on `min` of minima of answers, on a value that the source computes from several aggregates, or on a value of a source that reads answers itself still waits for complete windows. Rules on extremes of a flooded source were not run.

### Rules

- Freeing old lookups needs the hubs to keep and copy them outside the catalog. Bulk copies of archives carry no outer results, so "both hubs have the finals" is not enough. No fix was built.
- Lead-in windows (after an edit lengthens a sliding window) are judged at their ends, so a page can be a slide late. One that a site has missed is not asked again. For a rule without outer SQL, their sites are not narrowed by `SiteScopes`.
- A LIMIT ordered by a text key is still judged at once (journal/bugs/0.4.0/rule-on-extreme-pages-falsely.md says why). A rule of 0.3.0 that is loaded while no child is free keeps its old verdict until it is cut again.
- `SkycubeRuleFailing` does not fire for a query that `OldCutCheck` refuses, nor for a reader whose source is suspended by a site.
- Hubs report no delivery of their own alerts. So a hub that alone reaches no Alertmanager can repeat `SkycubeSiteMissing` later.
- A query that arrives after its lookup's version was cleared away still lacks its earlier windows.
- `RandomRulesTest` takes about 8 s a seed, since it runs real DuckDB children. Its traffic is at one site, and each seed has one fault.

### SQL and the port

- The window that is open at an upgrade keeps its old cut. A fleet that is still at 0.3's format takes no replacement, so its queries are cut again only at `confirm-release`.
- For its first 15 s an ended window counts as open. So a scrape of 10 s windows shows a site with a raised `lateness` only by `state="complete"`.
- At the port, a question with GROUP BY `region` is tolerated by the share among all of WHERE's sites, not row by row.
- The port still describes a parameter without a cast as text, lacks `DECLARE` and a parameter cast to `regclass`, and pg8000 can get an error twice (probably since a statement fails at Describe, not at Parse). `\w` matches only ASCII, as in the C locale.
- `FailureRisk` takes doubles for never failing, so an overflow of a double is null at the port. Division by zero is null by promise.
- HTTP and standing queries give DuckDB 1.5's mean of intervals, which is up to a microsecond too high for each record.
- 44 standing queries with percentiles and slides kept a hub at a full core for a minute after the traffic. Not profiled.

### Tokens

- `ReaderFinalsMaker` and `OuterFinalsMaker` take turns by query, not by owner, so many slow queries of one token delay the others' unread finals. Readers and rules make their own. Read, not run.
- Readers of one query wait for `OuterEvaluator`'s lock without a deadline, and each stream reads its sources before it waits.
- A cursor of a one-time question over a shared `answers.NAME` lasts while it is used, also after sharing has ended.
- An edit costs time in proportion to the definitions that are kept. One query can gain 14,400 a day, up to the catalog's 40,000 for an owner. Not measured beyond 100.
- A customer can estimate a missing site's share by trying `SET skycube.tolerate_missing`. The promise that the setting works leaves no way to hide it; tokens.md says so.
- An erased dimension stays in finals, which never change; limits.md says so.

### Links and the hub's turn

- Loops 6, 9 and 12 of `journal/bugs/0.4.0/slow-is-taken-for-dead.md` are unchanged, and 1, 7, 8 and 10 can still occur in the cases that it names. None has a `@KnownBug` test: they were read, and never seen.
- The sixty-site run has not been repeated, on one machine or many. Nor has three times a hub's load.
- The link between the hubs has no receipts, so a starved hub can lower that estimate.
- On a link of 8 kB/s, one message of 26 kB of orders holds up all receipts for 3 s, and the site sends nothing meanwhile. `QuestionsAheadOfBacklogTest` meets that, and its answer is exact only just within its 10 s. Any change to what is sent can tip it. The cure is to send large orders in pieces.
- `ReaderFinalsCopier` has a fixed 30 s of its own, and could use `ProgressTimer`.

### Open windows

- A hub's limit on open windows goes by its own heap, and not by the sites'. A site with under 10 kB of heap for each window is then missing from some open answers. Only its log says why: there is no metric.
- A hub's open windows have no `HeapShare`, since the shares of windows add up to 0.95 already. Windows that wait for a quorum, held windows that a stream follows, and windows that readers open beyond the limit are not counted.
- A site's cube keeps about 100 bytes for each view and held slice, outside `WindowPool`. That is 150 MB for 2,000 views and a `producer_wait` of 65 minutes (arithmetic, not run).
- With tiny pools, the simulator showed a reader who changes hubs with `after` get no answer for a window that a site no longer follows (`AFTER_IS_ANSWERED`). Its seeds do not draw small pools, and its judge has no excuse for them.
- A site does not tell the hub that it has forgotten a rank search. The hub repeats all orders after 6 s.

### Sites and drains

- A window that waited across a drain can be 410 after an accepted loss at that site and a hub's reboot, although it never had a final.
- After a rollback within a drain that lost no record, finals still get `data_loss`, and the status warns of the drain.
- A producer that sends less often than every 15 s never has a usual lag, so each of its batches can hold the seal for 15 s.
- A join can reshuffle the witnesses so that drained sites leave a committee without a quorum. Only retirements are held back. Read, not run.
- A site node's own questions end by the lateness in its file, and not by the one in force.
- No seed confirms a release; only `ReleaseConfirmationTest` does.

### Clients, tools and the console

- `ExportApi` tests for a known loss before a possible one, so a second unchecked start within an accepted loss's span would be archived for good.
- A Parquet folder does not record the token's condition, so a customer's export covers time for the operator's.
- An export goes by the site's region at `from`, so a token with a condition on `region` can export records from after the site has left it.
- A reader's final has `silent_producers` only from its newest source windows, so a month's total over marked windows has no mark.
- In a drain, a busy shipper or Kafka member always has a batch under way, so it refuses another `--to`, which the 503 advises.
- `init` calls the secrets complete when a hub that is added again has only a revoked certificate.
- A shipper warns of a gap in a CloudFront log whose `#Fields` change their order from file to file. It loses nothing.
- Through pgJDBC, a date BC is read as AD, and a time zone or `search_path` at login is passed over.
- The unit `host` stores a whole URL as the domain. OTLP drops values that lie over five levels deep. The topology refuses a time with a space for `T`.
- The cookbook's bill makes one customer of all `co.uk`. `skycube status` calls a drained site missing.
- The console's lesser faults stand, but for the double click and a board's name: a cut site reads "ok" for 15 s, an admin's save of another's board makes a copy, and focus is lost after Pin.
- The manual's disagreements with itself are not settled, and it has over 46,000 words.
- A deleted query's `.empty` files cover time too, so its successor's rows of that time are never archived. An export walks a gap of expired definitions in steps of 5 s.
- An edit from a slide of 1d to 23h can wait 23 days for a start that both share.
- Over a partly expired query, `max(window_end) - INTERVAL …` is 410, although it needs no expired window.

### From the independent tests of those fixes

- `SiteDrain.sealLimit` ends the wait for a lease by the clock, also if the site was off all that time. Those finals are marked.
- With a slow vote, the log's drain begins up to 15 s before the fleet's. Those windows would be empty and unmarked.
- `Relayed(site, Lateness)` has an old outer tag, so it may pass `NewMessageGate`. A fleet with a doubtful drain may be unreadable to 0.4.0, which would then not learn that it must stop.
- `Answer.lackingAt` has a fixed 15 s, so under a raised `lateness` healthy sites count as missing in `answers.NAME` and in scrapes.
- `FailoverClient` takes a dry-run `PUT` for one that may take effect.
- `HubConnectionTest` no longer checks a rate's return with 1 s unexplained, nor that repeats give their room back without receipts. `LinkCongestionControllerTest` has two easier inputs. Both need cases as strict as before.
- A lookup's renewals seem to count toward the 100 edits in ten minutes. A rule whose `alert` is removed, and comes back with other SQL, judges its old open windows by the old SQL.
- Causes of open bugs of pages: `JudgedWindowsExchange` tells a hub only of windows from before its return. `LeadInWindows` asks four questions a second and skips old windows, and `TrueWindowRuns` takes each hole for a break.
  `RuleHistory.gapAt` gives no lead-in to a definition without `alert`.
- Causes of two open bugs of readers: `AnswersTable.scan` refuses any gone stretch after the oldest kept one, and `timeColumns` drops `window_end` once two lengths differ. `ReaderFinalsMaker` waits for ever for a window that is too costly.
