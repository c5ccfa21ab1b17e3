# Index of the journal

`bin/journal-index` writes this file.

## decisions

### SQL

- [A failing record fails a statement at the PostgreSQL port](decisions/failing-records-at-the-port.md)
- [Bounds and sure rows through outer SQL](decisions/bounds-through-outer-sql.md)
- [Counting distinct clients](decisions/distinct-counts.md)
- [Cutting stored queries again](decisions/cutting-stored-queries-again.md)
- [Expressions at the sites](decisions/site-expressions.md)
- [Log lines through a hub](decisions/log-lines.md)
- [One gate before DuckDB](decisions/statement-gate.md)
- [One rule for what an upper limit is](decisions/one-upper-limit-rule.md)
- [Panels, the first chart, and a top list with a percentile](decisions/dashboard-speed.md)
- [Queries that release 0.2 has cut](decisions/cuts-of-the-last-release.md)
- [Questions as operators and their tools spell them](decisions/operators-spellings.md)
- [Questions that were refused without need](decisions/more-questions.md)
- [Questions wait their turn](decisions/questions-queue.md)
- [SQL above the sites' dialect](decisions/outer-sql.md)
- [Searches of stored records](decisions/searches.md)
- [The PostgreSQL port](decisions/postgres-port.md)
- [Time in views](decisions/time-in-views.md)
- [Totals of expressions at the sites](decisions/formulas.md)
- [Translating PostgreSQL's SQL at the port](decisions/postgres-dialect.md)
- [Values of a lookup turned null](decisions/try-corrupts-memory.md)
- [What a parameter means](decisions/parameters.md)

### a site's cube

- [A new leader's first seconds](decisions/failover.md)
- [Copying the roll-up, and retention in the log](decisions/roll-up-copies.md)
- [LIKE, and the work of one query's conditions](decisions/like.md)
- [Panes: what a sealed slice leaves on disk](decisions/panes.md)
- [The standing roll-up costs more than the queries do](decisions/standing-roll-up.md)
- [Totalling 400 views in the time of a few](decisions/aggregation.md)
- [What a follower does about totals](decisions/followers.md)
- [Which dimensions outlive their records](decisions/roll-up-dimensions.md)

### alerts

- [Rules and questions while a site is away](decisions/rules-and-absent-sites.md)
- [Which sites can be in a row](decisions/sites-in-a-row.md)

### clients and tests

- [Tests begin only when the machine has cores for them](decisions/admit-tests-by-cores.md)

### design

- [A shorter manual](decisions/shorter-manual.md)
- [What came before, and why this design](decisions/prior-art.md)

### floods and overload

- [Budgets for open windows](decisions/open-window-budgets.md)
- [Receipts of arrival, and a busy hub that keeps its links](decisions/arrival-receipts.md)

### ingest and the site's log

- [A disk that comes back with less than it had](decisions/bad-disks.md)
- [A lease moves only on proof](decisions/lease-moves-on-proof.md)
- [A silent producer moved totals between finals](decisions/silent-producer-moves-totals.md)
- [A site's CPU](decisions/site-cpu.md)
- [A stock sender's retry counted twice](decisions/stock-retries-count-twice.md)
- [Bringing a site nearer its hardware's limit](decisions/site-near-its-limit.md)
- [Can a witness prove two rebooted disks current?](decisions/witness.md)
- [Four faults of single nodes](decisions/node-faults.md)
- [How far the shipper says that it has sent](decisions/shipper-lease.md)
- [Kafka, exactly once](decisions/kafka.md)
- [Limits on every port](decisions/port-limits.md)
- [Logs as they are](decisions/log-formats.md)
- [Nulls without a new data path](decisions/nulls.md)
- [One budget for a connector's memory](decisions/connector-memory.md)
- [One check for every start on disks that may be old](decisions/starts-on-old-disks.md)
- [One full disk, and two](decisions/full-disks.md)
- [Reading lines: our own parser, held to Jackson's verdicts](decisions/parser.md)
- [Reading log formats at a site's full rate](decisions/quick-formats.md)
- [Sorting record files once they have ended](decisions/sorted-segments.md)
- [The format of a batch, and why it is not Parquet](decisions/batch-format.md)
- [The same receipt for 500,000 producers](decisions/producer-names.md)
- [The shipper spent lines that no answer counted](decisions/shipper-keeps-every-line.md)
- [The shipper: exactly once from files that move](decisions/shipper.md)
- [The site's JVM flags](decisions/jvm.md)
- [The site's log: entries, writes and seals](decisions/site-log.md)
- [Three slips that an independent check found](decisions/operator-slips.md)
- [What the site's log adds to Ratis](decisions/ratis-changes.md)
- [Where a Kafka partition stands when its group is gone](decisions/kafka-progress-at-site.md)
- [Which bad lines the finals wait for](decisions/shipper-layout-or-garbage.md)
- [Which log is this, and which run of a node?](decisions/log-identity.md)

### tests and the lab

- [A bench on a cluster that is days old](decisions/aged-bench.md)
- [A catalog of bounded size, and messages that stopped nodes](decisions/catalog.md)
- [How 300 sites fit on one machine](decisions/twins.md)
- [Judging a run that no machine can hold](decisions/lab.md)
- [Running the tests of all modules side by side](decisions/run-tests-side-by-side.md)
- [Tests for the faults that a rebuilt hub could bring](decisions/tests-for-the-hubs-rebuild.md)
- [The simulator, and what it found](decisions/simulator.md)
- [Two checks of the recorded histories](decisions/history-checks.md)
- [What a site keeps while another site or a hub is away](decisions/retained-totals.md)
- [What can grow in the fleet, the log's identity and the roll-up's copies](decisions/growth.md)
- [What grew with age](decisions/ageing.md)
- [Which limits hid a broken promise](decisions/limits-or-bugs.md)

### the fleet

- [A drain first closes the time before it](decisions/closing-drains.md)
- [A drain is a promise of the site's log, which the fleet then records](decisions/drains.md)
- [A model of the override, and why a rebooted hub still waits](decisions/votes-model.md)
- [A site that is behind seals by the fleet's time](decisions/fleet-time.md)
- [Only a quorum decides, and a lost quorum makes a new cluster](decisions/only-a-quorum-decides.md)
- [Six witnesses for each site's log](decisions/log-witnesses.md)
- [The sites record a claim before a hub shows a final](decisions/claims.md)
- [Witnesses vouch for a rebooted site while a hub is away](decisions/witnesses-vouch.md)

### the hub

- [A cheaper turn and a smaller store, for 300 sites](decisions/hub-turn.md)
- [A console that does not mislead](decisions/console.md)
- [A hub for 300 sites](decisions/hub-throughput.md)
- [A hub under hundreds of sites: what grew with sites times queries](decisions/three-hundred-sites-hub.md)
- [A hub's first half minute, and a small fleet's CPU](decisions/hub-cold-start.md)
- [A hub's return must not make the other hub late](decisions/hub-returns.md)
- [A name that was lost stays lost](decisions/query-names.md)
- [A rule's state follows from its windows' verdicts](decisions/rules-through-edits.md)
- [A schema that grows](decisions/growing-schema.md)
- [A share of everything for each token](decisions/token-shares.md)
- [A short heading, and many queries on one stream](decisions/short-heading.md)
- [A site that goes back to an old log](decisions/data-loss.md)
- [A store for history](decisions/history-store.md)
- [Alerts that silence cannot resolve](decisions/alerts.md)
- [An agenda in place of the sweep](decisions/agenda.md)
- [An alert's wait is a run of windows](decisions/alert-runs.md)
- [Boards, and a console for 300 sites](decisions/boards.md)
- [Bundles: one view for queries that differ in a constant](decisions/bundles.md)
- [Changing a large catalog](decisions/catalog-changes.md)
- [Changing a site's region](decisions/regions.md)
- [Cursors that last 30 s, in bounded memory](decisions/cursors.md)
- [Evener load and a shorter turn, for 300 sites](decisions/hub-under-load.md)
- [From a decoded frame to the merged totals](decisions/numbered-postings.md)
- [One description of the fleet](decisions/fleet.md)
- [One place says what has become of a window](decisions/query-timeline.md)
- [One query for every customer's token](decisions/shared-queries.md)
- [Parking the windows that wait for a site](decisions/parking.md)
- [Parsing the dialect, and evaluating it over bounds](decisions/sql.md)
- [Quotas by admission](decisions/quotas.md)
- [Replacing a query without losing its history](decisions/replacements.md)
- [Replacing certificates while the cluster runs](decisions/certificates.md)
- [Seams for the hub's rebuild](decisions/hub-seams.md)
- [Sliding windows from panes](decisions/sliding-panes.md)
- [Sorting and searching an answer at the node](decisions/sorting-at-the-node.md)
- [Standing queries over answers](decisions/derived-queries.md)
- [Sums beyond 2^63, and the last bit of avg](decisions/large-sums.md)
- [The catalog goes by a quorum of the sites](decisions/catalog-quorum.md)
- [The finals of a query over answers have one owner](decisions/reader-finals.md)
- [The shares of a hub's heap, in one place](decisions/heap-shares.md)
- [Three ways in which an answer was silently not the one asked for](decisions/silent-differences.md)
- [Tokens with a condition on records](decisions/token-conditions.md)
- [Upgrading node by node](decisions/upgrades.md)
- [What a hub missed, it gets from the other hub](decisions/missed-frames.md)
- [What a site costs of a hub's heap](decisions/hub-heap.md)
- [What an unexpected exception costs a hub](decisions/failure-boundary.md)
- [When a hub may serve, and what a removed hub can still do](decisions/hub-membership.md)
- [When a site comes back](decisions/return.md)
- [When the hub is the limit](decisions/hub-capacity.md)
- [Whose folder, whose certificate, and which state](decisions/identity.md)
- [Why a hub that restarts in a flood stayed stale](decisions/restart-in-a-flood.md)

### the link

- [A flood under a floor that is lower than the number of sites](decisions/low-floors.md)
- [A flood's keys cross once, whatever the windows](decisions/shared-tails.md)
- [A flood's small groups stay in their increments](decisions/cold-groups.md)
- [A flood's tail crosses as sorted pages](decisions/tail-pages.md)
- [A leader without a way to the hubs](decisions/tunnels.md)
- [A second attempt at 400 kB for 400 queries](decisions/operators-bytes-again.md)
- [A small question goes ahead of the backlog](decisions/questions-first.md)
- [Bounds that are narrow, and not only true](decisions/narrow-bounds.md)
- [Caps in proportion to a group](decisions/relative-caps.md)
- [Carrying the link: what TLS costs](decisions/link-transport.md)
- [Coding the frames, and what else the bytes went on](decisions/codec.md)
- [Decoding frames faster, without more bytes](decisions/codec-speed.md)
- [Decoding large listings by tables](decisions/symbol-streams.md)
- [Facts: a site keeps what is unsent, not what was sent](decisions/facts.md)
- [Finding the percentiles of many groups by rank](decisions/rank-searches.md)
- [Histograms that are fine only near their percentiles](decisions/percentile-bands.md)
- [How bytes grow, what a failover costs, and when the backlog will be done](decisions/scaling.md)
- [Listings with the same keys send their counts once](decisions/same-keys.md)
- [Queries that nobody watches](decisions/unwatched-queries.md)
- [Rules on ratios at 60 and 300 sites](decisions/rules-at-many-sites.md)
- [Sliding windows share their slides at the site](decisions/shared-slides.md)
- [Small messages in place of pulses](decisions/small-messages.md)
- [The link controller: a measured rate, not a ladder](decisions/link-controller.md)
- [The relay: each fact crosses a thin link once](decisions/relay.md)
- [Top-k: ask, or send the view whole](decisions/top-k.md)
- [Unread listings whose groups are all large](decisions/unread-large-groups.md)
- [What a change of the catalog costs a site's link](decisions/catalog-differences.md)
- [What each query costs, measured and foretold](decisions/query-costs.md)
- [Where 400 queries' bytes go, and why they miss 400 kB](decisions/operators-bytes.md)

## runs

### clients and tests

- [The first checks of 0.5.0](runs/first-checks-of-0.5.md)

### tests and the lab

- [300 sites and 10,000 queries, on many machines](runs/three-hundred-sites.md)
- [300 sites and 10,000 queries, tried again](runs/three-hundred-sites-again.md)
- [300 sites without twins, on many machines](runs/three-hundred-different-sites.md)
- [A review of syncs, drafts and dropped errors](runs/review-of-file-handling.md)
- [A year on the virtual clock](runs/year.md)
- [An independent check of alerts, the PostgreSQL port and the inputs](runs/check-of-alerts-port-and-inputs.md)
- [An independent check of parked windows](runs/check-of-parking.md)
- [An independent test of drains, reboots, wrong clocks and rules with a site away](runs/drains-reboots-clocks-and-absent-sites.md)
- [An independent test of formulas, searches and the spill's checks](runs/formulas-searches-and-spill.md)
- [An independent test of history, log formats and the catalog's quorum](runs/history-and-formats-independent-test.md)
- [An independent test of the console](runs/console-test.md)
- [An independent test of the quorums and of refounding](runs/quorum-independent-test.md)
- [Bundles, unread queries and the upgrade, tested from outside](runs/bundles-unread-and-upgrade-from-outside.md)
- [Checking leases, the sites' vote, wider SQL and alerts from outside](runs/check-of-leases-and-votes.md)
- [Checking sorted files, a growing fleet and the hub's new pace from outside](runs/check-of-sorted-files-and-growth.md)
- [Checking the rebuilt data path from outside](runs/check-of-the-new-data-path.md)
- [Checks after formulas, rank searches, edits and boards](runs/checks-after-formulas-and-ranks.md)
- [Checks of takeovers and shared slides](runs/checks-of-takeovers-and-slides.md)
- [Do the tests fail without their fixes?](runs/tests-without-their-fixes.md)
- [Earlier releases side by side](runs/earlier-releases-side-by-side.md)
- [Following the documents, exactly and with one slip](runs/operator-checks.md)
- [Four seeds whose readers come and go](runs/seeds-with-visits.md)
- [Ninety minutes under load and random faults](runs/soak.md)
- [One table of rules, faults and pages](runs/pages-of-each-rule.md)
- [Power cuts that lose unsynced writes](runs/power-cuts.md)
- [Recorded histories of rank searches, early evaluation and shared counts](runs/histories-of-rank-searches-on-full-cores.md)
- [Replacements, queries over answers and boards, tested from outside](runs/edits-and-derived-queries-from-outside.md)
- [Runs against the time limits](runs/time-limit-runs.md)
- [Runs of the first releases](runs/runs-of-the-first-releases.md)
- [Shared queries, tried as a customer](runs/shared-queries-as-a-customer.md)
- [Six, twenty, sixty sites: what broke at each step](runs/sixty-sites.md)
- [Sixty real sites, a third time](runs/sixty-sites-third-run.md)
- [Sixty real sites, flooded, with a hub lost](runs/sixty-sites-again.md)
- [The baseline](runs/baseline.md)
- [The checks after bundles, drains, archives and the new takeover](runs/checks-after-bundles-and-drains.md)
- [The checks after the fixes for 0.3.0](runs/check-after-the-fixes.md)
- [The checks after the known losses were mended](runs/checks-after-the-known-losses.md)
- [The failing seeds, sorted by cause](runs/causes-of-failing-seeds.md)
- [The independent checks, and all their runs](runs/independent-checks.md)
- [The last check of 0.4's promises](runs/last-check-of-0.4-promises.md)
- [The last checks of 0.4, and those that did not run](runs/last-checks-of-0.4.md)
- [The last independent check before 0.2.0](runs/last-check.md)
- [The outside scripts of earlier bugs, before release 0.4](runs/outside-scripts-before-0.4.md)
- [The referee's last runs before 0.2.0](runs/last-runs.md)
- [Three releases side by side](runs/three-releases-side-by-side.md)
- [Three versions under one workload with faults](runs/three-versions.md)
- [What new seeds found after the sites began to vote](runs/new-seeds-after-the-vote.md)
- [What the fixes for 0.3.0 cost in a steady state](runs/cost-of-the-fixes.md)
- [What the fixes of 0.4 cost at the hub](runs/cost-of-the-fixes-of-0.4.md)
- [What the independent checks had found by release 0.3](runs/independent-checks-summary.md)
- [What was kept of the work that did not land](runs/recovered-work.md)
- [Where the time goes at 300 sites, before the hub is rebuilt](runs/where-the-time-goes-at-300-sites.md)
- [Where the time of history goes](runs/history-profiles.md)

### the hub

- [A day with a tenth of the sites always away](runs/day-of-absences.md)
- [A hub that is killed in a flood stays stale, in 0.3.0 too](runs/hub-killed-in-a-flood-at-60-sites.md)
- [Checks of the catalog's quorum](runs/catalog-quorum-checks.md)

## bugs/0.1.0

### clients and tests

- [A broken export looked whole](bugs/0.1.0/cut-export-looks-whole.md)
- [A cursor gave its own rows at another window's address](bugs/0.1.0/cursor-at-another-window.md)
- [A later page of a one-time question had its connection cut](bugs/0.1.0/page-with-body-is-cut.md)
- [A resumed stream showed an open revision after the final](bugs/0.1.0/stream-shows-earlier-windows.md)
- [A scrape ignored `id=`](bugs/0.1.0/scrape-ignores-id.md)
- [A scrape lacked a bound](bugs/0.1.0/scrape-lacks-high.md)
- [A site's own answer hid an accepted loss](bugs/0.1.0/site-sql-hides-loss.md)
- [A site's own final changed with its region](bugs/0.1.0/site-final-by-old-region.md)
- [An export and a scrape dropped an answer's marks](bugs/0.1.0/export-hides-marks.md)
- [Readers went on with another query that had taken the name](bugs/0.1.0/replaced-query.md)
- [The command line changed exact values](bugs/0.1.0/cli-changes-values.md)
- [The example scrape job counted everything twice](bugs/0.1.0/scrape-counts-twice.md)
- [The test of an old cluster failed now and then](bugs/0.1.0/aged-cluster-race.md)
- [`--site` was ignored when a URL was set](bugs/0.1.0/site-option-ignored.md)
- [`apply --replace` could delete a query and add none](bugs/0.1.0/replace-loses-query.md)
- [`query apply` added some files before it refused another](bugs/0.1.0/apply-stops-halfway.md)
- [`query watch` and `export` stopped at a window that was gone](bugs/0.1.0/watch-stops-at-gone-window.md)
- [`query watch` skipped finals when it changed hub](bugs/0.1.0/watch-skips-finals.md)

### expiry and clocks

- [A file at a node out of reach froze an open window until its end](bugs/0.1.0/pending-file-freezes-window.md)
- [A hub kept a 410 although the other hub had the final](bugs/0.1.0/given-up-hides-peers-final.md)
- [A hub that started on a wrong clock dated queries by it](bugs/0.1.0/hub-starts-on-wrong-clock.md)
- [A hub with a wrong clock died when it was cut off](bugs/0.1.0/hub-clock-cut-off.md)
- [A hub's wrong clock emptied a query's scrape](bugs/0.1.0/scrape-hub-clock.md)
- [A longer retention made an expired final again, with other rows](bugs/0.1.0/longer-finals-change-final.md)
- [A new query's window was answered from records that were about to go](bugs/0.1.0/retained-lacks-new-query.md)
- [A pane of 5 s hid the roll-up of its minute](bugs/0.1.0/rollup-hidden-by-pane.md)
- [A percentile's window was neither final nor 410](bugs/0.1.0/expiry-before-split.md)
- [A site that had left ended a window that it was not in](bugs/0.1.0/retired-site-kills-window.md)
- [A time that went back made a hub take open windows for final](bugs/0.1.0/time-back-forgets-windows.md)
- [A window that began before its site turned 410](bugs/0.1.0/straddling-window-expires.md)
- [A window that was 410 came back as an empty answer](bugs/0.1.0/given-up-window-returns.md)
- [An older topology file deleted records and finals](bugs/0.1.0/old-file-shortens-retention.md)
- [Finals were deleted before their time, and made again](bugs/0.1.0/longer-retention-keeps-old-hold.md)
- [One site leader's clock made new queries begin in a year](bugs/0.1.0/leader-clock-new-query.md)
- [One window that was given up made all older ones 410](bugs/0.1.0/given-up-hides-older.md)
- [Records that expired while they were being read cost a window for good](bugs/0.1.0/expiry-overtakes-load.md)
- [Sites dropped totals that an absent hub still needed](bugs/0.1.0/early-since-dropped.md)
- [The roll-up expired under a window that waited for it](bugs/0.1.0/minutes-expire-under-since.md)
- [Two wrong clocks deleted a hub's finals](bugs/0.1.0/two-clocks-delete-finals.md)

### floods and overload

- [A deposed leader's reports passed for current](bugs/0.1.0/deposed-leader-looks-fresh.md)
- [A failure in one window made its answer regress, or cost the whole store](bugs/0.1.0/failed-spill-regresses.md)
- [A final answer with long rows was never copied](bugs/0.1.0/long-paths-copy.md)
- [A flood at a leader that is short of CPU made every query late](bugs/0.1.0/flood-delays-refreshes.md)
- [A flood at every site left windows open for over seven minutes](bugs/0.1.0/flood-finals-late.md)
- [A flood filled both hubs' disks with spill](bugs/0.1.0/spill-pauses-hubs.md)
- [A flood on thin links made top lists wide (partly mended)](bugs/0.1.0/flood-widens-top-list.md)
- [A flood put both hubs in a crash loop](bugs/0.1.0/hub-memory.md)
- [A flooded window's last records waited for minutes behind older tails](bugs/0.1.0/coverage-waits-for-tails.md)
- [A low threshold's orders kept a flooded site from hearing its hub](bugs/0.1.0/flood-names-block-acknowledgements.md)
- [A node's first minute is late (mended in part)](bugs/0.1.0/first-minute.md)
- [A percentile by a flood's keys held up a leader's other queries](bugs/0.1.0/percentile-holds-up-leader.md)
- [A query whose evaluation failed was never suspended](bugs/0.1.0/failing-query-not-suspended.md)
- [A site that was off for three days ran its leader out of memory](bugs/0.1.0/long-stop-kills-leader.md)
- [A site's metrics waited for its busiest threads](bugs/0.1.0/site-metrics-wait.md)
- [A site's refreshes wait at a slow hub behind its flood's tail ](bugs/0.1.0/refreshes-wait-at-slow-hub.md)
- [A sliding query was refreshed every 5 s, whatever it asked for](bugs/0.1.0/refresh-ignored.md)
- [A sliding window multiplied a small flood](bugs/0.1.0/sliding-flood-kills-hubs.md)
- [A stranger could fill a hub's log](bugs/0.1.0/stranger-fills-log.md)
- [After a flood, a site on small disks made no finals of its sliding queries](bugs/0.1.0/small-disk-never-final.md)
- [Deleting a query did not free its spill](bugs/0.1.0/spill-is-not-freed.md)
- [Eleven slow readers of long rows stopped a hub](bugs/0.1.0/long-paths-readers.md)
- [Health, metrics and status waited for the hub's thread](bugs/0.1.0/status-waits-for-turn.md)
- [Long paths killed both hubs when their window was sealed](bugs/0.1.0/long-paths-final.md)
- [Many costly queries together could starve the sites](bugs/0.1.0/costly-queries-together.md)
- [Many queries with many groups filled a site's heap](bugs/0.1.0/many-views-fill-heap.md)
- [One flipped bit made an answer 500 for good](bugs/0.1.0/hub-damage-while-running.md)
- [One legal query froze both hubs](bugs/0.1.0/costly-compile.md)
- [One sliding query filled a site's disks and killed its leaders](bugs/0.1.0/sliding-spill-stops-site.md)
- [Panes kept a site's disks full for good](bugs/0.1.0/panes-keep-disk-full.md)
- [Percentiles over a flood's keys](bugs/0.1.0/hub-memory-percentile.md)
- [Small frames, acknowledgements and answers waited at a busy hub](bugs/0.1.0/small-frames-wait.md)
- [What a cold node compiles](bugs/0.1.0/cold-compilers.md)
- [Why the long case of `FloodedLinksTest` is not in every build](bugs/0.1.0/long-flood-test.md)
- [`after` is 503 for over 15 s if a large window must cross again (open)](bugs/0.1.0/after-waits-for-window.md)
- [`after` waited for the sites if a sheet was over 32 MB](bugs/0.1.0/large-sheet-not-copied.md)

### ingest and the site's log

- [A candidate confirmed an entry of the leader that it had just voted out](bugs/0.1.0/receipt-from-old-term.md)
- [A follower confirmed an entry after it had voted for a log without it](bugs/0.1.0/receipt-after-vote.md)
- [A follower confirmed an entry that it never wrote](bugs/0.1.0/receipt-on-one-disk.md)
- [A full leader said too soon that it had stepped aside](bugs/0.1.0/leader-says-aside-too-soon.md)
- [A leader on a slow disk kept the lead, and refused most batches](bugs/0.1.0/slow-leader-disk.md)
- [A leader whose disk hung stopped the site](bugs/0.1.0/hung-leader-disk.md)
- [A node confirmed a batch before it had the start of its file](bugs/0.1.0/half-a-file-on-each-disk.md)
- [A node could hang for good while it adopted a checkpoint](bugs/0.1.0/log-port-hangs-at-close.md)
- [A node gave a lost history's count as final](bugs/0.1.0/pane-of-lost-fork.md)
- [A node on a disk without a free byte could not vouch for a peer](bugs/0.1.0/full-node-is-mute.md)
- [A node on an empty disk said 200 without one file of records](bugs/0.1.0/replaced-disks-lose-segment.md)
- [A node that had missed 1,000 elections never joined](bugs/0.1.0/node-misses-many-elections.md)
- [A node that refused records made a quiet producer's records late](bugs/0.1.0/refusing-node-makes-late.md)
- [A node whose disk filled answered a question with a final count of 0](bugs/0.1.0/full-disk-empty-final.md)
- [A passing read error could cost the only copy of a roll-up file](bugs/0.1.0/set-aside-copy.md)
- [A paused node made a quiet producer's records late](bugs/0.1.0/quiet-producer-made-late.md)
- [A replacement with a new name never joined](bugs/0.1.0/node-renamed.md)
- [A rolling restart of the followers made a punctual producer's records late](bugs/0.1.0/two-failures-make-late.md)
- [Accepting a loss gave up records that were still being copied](bugs/0.1.0/accept-on-all-three.md)
- [After a burst, a site gave no receipts until its cube had caught up](bugs/0.1.0/burst-withholds-receipts.md)
- [After a full disk, two sound nodes saved nothing](bugs/0.1.0/full-disk-never-returns.md)
- [After a record file was given up, nothing expired any more](bugs/0.1.0/given-up-records-stop-expiry.md)
- [After one failed sync, a node deleted its own sound log](bugs/0.1.0/failed-term-write-drops-log.md)
- [After three full disks, the last node kept its expired files](bugs/0.1.0/third-disk-stays-full.md)
- [Going back a release could have dropped a site's log](bugs/0.1.0/rollback-drops-log.md)
- [Our fault tests never had a slow disk](bugs/0.1.0/receipts-under-stalls.md)
- [Producers that lagged could keep a window open for over 30 s](bugs/0.1.0/chained-seal-holds.md)
- [Slow receipts made punctual producers' records late](bugs/0.1.0/slow-receipts-make-late.md)
- [Syncs of 400 ms stopped a site's receipts](bugs/0.1.0/slow-disks-save-nothing.md)
- [The obvious fix for lost receipts opens another loss](bugs/0.1.0/receipt-from-full-disk.md)
- [Two flaws in Ratis's elections](bugs/0.1.0/broken-elections.md)
- [With one node down and another on a slow disk, a site elected no leader](bugs/0.1.0/slow-vote.md)

### security

- [A forged fleet in a site's log stopped that site for good](bugs/0.1.0/forged-fleet-stops-site.md)
- [A frame within the limits could exhaust a hub's heap](bugs/0.1.0/frame-fills-heap.md)
- [A stolen site key could fill a hub's small disk](bugs/0.1.0/thief-fills-small-disk.md)
- [Five small ways to burden a node over HTTP](bugs/0.1.0/request-leads.md)
- [One site could fill a hub's heap and disk](bugs/0.1.0/site-fills-hub.md)
- [One site could move a hub's time](bugs/0.1.0/false-claims.md)
- [One site node's key could destroy the cluster](bugs/0.1.0/stolen-site-key.md)
- [One site's false reports stopped hubs, and kept other sites out of windows](bugs/0.1.0/false-reports.md)

### the hub

- [32 changes of leader ended the wait after a site's restore](bugs/0.1.0/elections-end-the-wait.md)
- [A DELETE said 404, and the query lived on](bugs/0.1.0/delete-misses-newer.md)
- [A change that no site had stored made the hubs' finals differ](bugs/0.1.0/change-at-no-site.md)
- [A crash in one turn could make a hub forget that it may lack finals](bugs/0.1.0/long-absence-forgotten.md)
- [A deleted query came back](bugs/0.1.0/deleted-query-returns.md)
- [A final that a lost hub had made out of sight was made again without its site](bugs/0.1.0/hidden-hub-and-sites.md)
- [A final that only a lost hub had was made again without its site](bugs/0.1.0/final-only-at-lost-hub.md)
- [A final was made again without its written-off site](bugs/0.1.0/both-hub-disks-change-final.md)
- [A healthy hub refused windows](bugs/0.1.0/healthy-hub-refuses-windows.md)
- [A hub answered before it knew](bugs/0.1.0/hub-answers-too-soon.md)
- [A hub on a backup removed the hub that had its finals](bugs/0.1.0/backup-removes-hub.md)
- [A hub on a lost disk made finals under an old fleet](bugs/0.1.0/old-hub-misses-change.md)
- [A hub on a slow disk fell behind, and was still healthy](bugs/0.1.0/slow-hub-stays-healthy.md)
- [A hub that had been long away did not say that it lacked finals](bugs/0.1.0/absent-hub-hides-missed-finals.md)
- [A hub that had only been stopped removed the hub that had its finals](bugs/0.1.0/absent-hub-removes-other.md)
- [A hub warned of two processes where there was one](bugs/0.1.0/false-second-process.md)
- [A hub whose machine was suspended did not know that it had been away](bugs/0.1.0/suspended-hub-hides-missing.md)
- [A hub with a slow disk made the other hub late](bugs/0.1.0/slow-hub-disk.md)
- [A hub with a stalled disk looked alive](bugs/0.1.0/stalled-hub-looks-alive.md)
- [A hub's old folder passed for current](bugs/0.1.0/hub-moved-and-back.md)
- [A hub's old process could agree to a change before it was found out](bugs/0.1.0/resumed-hub-agrees.md)
- [A large answer was shown as exact and complete, but not final](bugs/0.1.0/exact-but-not-final.md)
- [A leader that was short of heap and disk gave wrong finals](bugs/0.1.0/no-room-makes-wrong-finals.md)
- [A longer retention, set during an upgrade, made deleted finals again](bugs/0.1.0/upgrade-remakes-finals.md)
- [A node ran out of memory while it replayed its log](bugs/0.1.0/replay-fills-heap.md)
- [A one-time question was 410, although the sites had the records](bugs/0.1.0/question-is-410.md)
- [A query vanished by a deletion that only an absent site had](bugs/0.1.0/deletion-at-absent-site.md)
- [A restore of one folder was not noticed](bugs/0.1.0/one-backup-two-empty.md)
- [A restored site books records into windows that are final](bugs/0.1.0/restored-site-books-behind-final.md)
- [A running hub was removed, with no partition](bugs/0.1.0/running-hub-removed.md)
- [A site that went back to snapshots made the hubs' finals differ](bugs/0.1.0/snapshot-finals-differ.md)
- [A slow way to the home hub made the other hub late](bugs/0.1.0/slow-way-to-one-hub.md)
- [A stale answer named no site as missing](bugs/0.1.0/stale-site-not-named.md)
- [A stream from long ago took hours to reach the present](bugs/0.1.0/stream-from-long-ago.md)
- [A top list was held for replies that could not come](bugs/0.1.0/held-for-absent-site.md)
- [A wide answer is held for over 2 s (open)](bugs/0.1.0/long-hold.md)
- [A write-off took effect after a reply that nothing had changed](bugs/0.1.0/refused-write-off-stays-noted.md)
- [A written-off site brought back a query that had been called unknown](bugs/0.1.0/written-off-site-returns-query.md)
- [A written-off site gave contrary advice](bugs/0.1.0/written-off-says-send-again.md)
- [After both hubs reboot, no answer is final until every site has been heard](bugs/0.1.0/rebooted-hubs-wait.md)
- [An acknowledged query vanished](bugs/0.1.0/put-after-delete.md)
- [An answer fell to the other hub's final, without the mark](bugs/0.1.0/restored-site-regresses.md)
- [An emptied hub waited for a check that was long done](bugs/0.1.0/old-reboot-holds-finals.md)
- [An unproved entry in a large catalog kept new queries from its site](bugs/0.1.0/unproved-entry-stops-news.md)
- [Finals were lost when both hubs were moved in turn](bugs/0.1.0/hubs-moved-in-turn.md)
- [Five ways in which a final that only a lost hub had was still made again](bugs/0.1.0/unsuspected-lost-final.md)
- [Hubs on backups made an old edit again, and a final changed](bugs/0.1.0/backups-repeat-edit.md)
- [Moving a hub lost finals of windows that were older than the retention](bugs/0.1.0/moved-hubs-drop-old-finals.md)
- [Old windows were never opened while a site was away](bugs/0.1.0/old-windows-stuck.md)
- [Two hubs on backups proved an old fleet to each other](bugs/0.1.0/two-backups-miss-change.md)
- [Two processes took part as one hub](bugs/0.1.0/lost-hub-returns.md)
- [Two processes took part as the hub that is dialed](bugs/0.1.0/second-dialed-hub.md)
- [`accept-loss` succeeded and had done nothing](bugs/0.1.0/accept-loss-accepts-nothing.md)

### the shipper and formats

- [A batch that needed over 5 s was sent for ever](bugs/0.1.0/shipper-slow-way.md)
- [A paused shipper skipped a whole rotated file](bugs/0.1.0/paused-shipper-skips-olddir.md)
- [A quiet log made a busy log's lines late](bugs/0.1.0/shipper-two-logs-booked-late.md)
- [A shipper with many logs paused at its first start and at each rotation](bugs/0.1.0/shipper-many-logs.md)
- [A site forgot that its schema is wrong](bugs/0.1.0/wrong-schema-forgotten.md)
- [A slow clock had good lines rejected for good](bugs/0.1.0/slow-clock-rejects-records.md)
- [After one outage the shipper waited 70 s at a paused node in the next](bugs/0.1.0/old-patience-makes-late.md)
- [Lines that the shipper lost or doubled without a word](bugs/0.1.0/shipper-unnoticed.md)
- [Old failures used up the shipper's turns at nodes that served](bugs/0.1.0/stale-replies-make-late.md)
- [One bad value cost a whole OTLP request in JSON](bugs/0.1.0/otlp-one-byte-drops-batch.md)
- [Receipts for records that no answer counts](bugs/0.1.0/written-off-site-takes-records.md)
- [The shipper did not look at its logs during an outage](bugs/0.1.0/shipper-blind-in-outage.md)
- [The shipper dropped the later lines of a log that is written compressed](bugs/0.1.0/shipper-compressed-log.md)
- [The shipper had the site reject good lines](bugs/0.1.0/shipper-spends-good-lines.md)
- [The shipper lost a copy that had been rotated twice](bugs/0.1.0/extension-second-rotation.md)
- [The shipper said nothing of lines that no query counts](bugs/0.1.0/shipper-ignores-uncounted.md)
- [The shipper stopped at an ordinary rotation](bugs/0.1.0/shipper-stops-at-rotation.md)
- [The shipper took another log for a rotated file](bugs/0.1.0/shipper-takes-neighbour.md)
- [The shipper waited 40 s at a paused node, and an outage's lines were booked late](bugs/0.1.0/shipper-waits-at-paused-node.md)
- [Thirty small OTLP requests ended a site node](bugs/0.1.0/otlp-expansion.md)
- [syslog-ng stalled on a batch of bad messages](bugs/0.1.0/syslog-ng-stalls.md)

## bugs/0.2.0

### floods and overload

- [A flooded listing stayed wide, and was held until it was 13.5 s stale](bugs/0.2.0/watch-overflows.md)
- [An idle hub froze on its own status](bugs/0.2.0/linear-status.md)
- [Answers were late when a leader died just after a flooded window](bugs/0.2.0/new-leader-in-flood.md)

### the hub

- [A hub on an emptied disk revived resolved alerts](bugs/0.2.0/emptied-hub-revives-alerts.md)
- [An exact answer became degraded at equal coverage](bugs/0.2.0/exact-answer-degrades.md)
- [Four wrong answers that had passed for limits](bugs/0.2.0/wrong-answers-at-hubs.md)
- [Open answers lacked their late counts after a chain was renewed](bugs/0.2.0/renewed-chain-lacks-late.md)

### the shipper and formats

- [An unquoted nginx value with a space shifted the later fields](bugs/0.2.0/shipper-shifts-fields.md)
- [Input that was read as something else](bugs/0.2.0/misread-input.md)

## bugs/0.3.0

### Kafka

- [A bad record that could not be kept stopped the reading](bugs/0.3.0/kafka-rejected-topic-stops-all.md)
- [A compressed backlog filled a member's heap](bugs/0.3.0/kafka-backlog-fills-heap.md)
- [A deleted group lost a quiet partition's records, and rejected ones](bugs/0.3.0/kafka-group-deleted.md)
- [A member had no lease after a run with `--once`](bugs/0.3.0/kafka-no-lease-after-once.md)
- [A member's clock that was set right moved its lease](bugs/0.3.0/kafka-clock-step.md)
- [A move to another site left leases behind](bugs/0.3.0/kafka-move-leaves-leases.md)
- [A replaced Kafka leader moved the lease](bugs/0.3.0/kafka-deposed-leader.md)
- [A restart forgot a partition's `#Fields` line](bugs/0.3.0/kafka-restart-forgets-fields.md)
- [A rolling restart with a new format lost rejected records](bugs/0.3.0/kafka-new-format-loses-rejected.md)
- [A topic that was made anew lost its first records](bugs/0.3.0/kafka-topic-made-anew.md)
- [After an upgrade, neither release would finish a batch](bugs/0.3.0/kafka-upgrade-strands-partition.md)
- [An open transaction made finals wrong, and `--once` ended early](bugs/0.3.0/kafka-open-transaction.md)
- [Long headers would have stopped a Kafka member for good](bugs/0.3.0/kafka-headers-too-long.md)
- [Offsets that Kafka gave out again were skipped](bugs/0.3.0/kafka-reused-offsets-skipped.md)
- [One server's clock moved a partition's lease](bugs/0.3.0/kafka-rejected-times-move-lease.md)
- [Records were read by an old header after Kafka had deleted the new one](bugs/0.3.0/kafka-deleted-fields.md)
- [Rejected records lost their `#Fields` line](bugs/0.3.0/kafka-rejected-lose-fields.md)

### SQL

- [A `min` or `max` over no records could not be read from the roll-up](bugs/0.3.0/extreme-of-no-records.md)
- [A fraction in a parameter was rounded](bugs/0.3.0/fraction-parameter-is-rounded.md)
- [A lambda's parameter was taken for a column, and the reverse](bugs/0.3.0/lambda-parameter-or-column.md)
- [A lookup lost the space at the start of a line](bugs/0.3.0/lookup-drops-leading-space.md)
- [A numeric parameter overflowed](bugs/0.3.0/numeric-parameter-overflows.md)
- [A paused hub took its outer SQL for too costly](bugs/0.3.0/pause-suspends-outer-sql.md)
- [A prepared statement failed or lost digits at its fifth run](bugs/0.3.0/prepared-fails-at-fifth-run.md)
- [A quoted empty row of a lookup silenced a rule](bugs/0.3.0/quoted-empty-row.md)
- [A stand-in was taken for an answer](bugs/0.3.0/stand-in-taken-for-answer.md)
- [A write-off between the finals of two parts](bugs/0.3.0/write-off-mixes-reads.md)
- [An array lost its cast, and an empty one dropped nulls](bugs/0.3.0/array-parameter-changes-meaning.md)
- [Another query's `refresh` made open answers inexact](bugs/0.3.0/other-refresh-blurs-query.md)
- [More parameters that meant something else than in PostgreSQL](bugs/0.3.0/parameters-differ-from-postgres.md)
- [One bad record left every site out of an answer](bugs/0.3.0/try-misses-repeated-expression.md)
- [Rewrites that took one form of SQL for another](bugs/0.3.0/rewrites-of-other-forms.md)
- [The roll-up refused a sum of CASE](bugs/0.3.0/roll-up-refuses-case.md)
- [Two cuts were taken for equal although their texts differed](bugs/0.3.0/cuts-compared-without-spaces.md)
- [Two regressions from the guard around `try`](bugs/0.3.0/failing-constant-is-null.md)
- [`answers.NAME` hid what its windows lacked](bugs/0.3.0/answers-table-hides-missing-site.md)
- [`count(bytes)` was 410 once the records had expired](bugs/0.3.0/roll-up-counts-values.md)

### alerts

- [A returning hub ended a live page](bugs/0.3.0/returning-hub-ends-live-page.md)
- [A rule fired at the start of each window](bugs/0.3.0/rule-true-of-no-records.md)
- [A rule never saw the first finals after a hub's start](bugs/0.3.0/finals-before-rules-start.md)
- [A rule paged for good, though no final had its row](bugs/0.3.0/for-outlasts-clean-windows.md)
- [A rule with two reads never fired if it was added while a site was down](bugs/0.3.0/rule-added-in-outage.md)
- [An end that got a 400 was never sent again](bugs/0.3.0/refused-end-is-never-sent-again.md)
- [An incident never paged if its site was cut off](bugs/0.3.0/late-windows-restart-for.md)
- [An incident that was over paged again](bugs/0.3.0/ended-incident-pages-again.md)
- [Hubs that were apart ended a live page](bugs/0.3.0/hubs-apart-end-live-page.md)
- [Incidents that no hub paged for](bugs/0.3.0/finals-that-no-hub-judged.md)
- [Keys were told by their names](bugs/0.3.0/rule-merges-its-groups.md)
- [Two slips with sliding rules](bugs/0.3.0/sliding-rules.md)

### clients and tests

- [A Kafka record of five lines counted as one request](bugs/0.3.0/kafka-record-of-many-lines.md)
- [A cast to `pg_catalog.numeric` found no table](bugs/0.3.0/qualified-cast-finds-no-table.md)
- [A deleted Kafka group of 0.2.0 lost records](bugs/0.3.0/kafka-old-group-deleted.md)
- [A failed request counted twice through OTLP](bugs/0.3.0/otlp-counts-server-messages.md)
- [A group that was scaled was no group column](bugs/0.3.0/scaled-group-is-no-label.md)
- [A hub that was behind revived a page](bugs/0.3.0/hub-behind-revives-page.md)
- [A hub that was out of heap and disk stopped](bugs/0.3.0/full-disk-stops-hub.md)
- [A hub that was passed over got no frames for a minute](bugs/0.3.0/passed-over-hub-starves.md)
- [A hub's restart does not go back to a region beside an applied `until`](bugs/0.3.0/region-beside-applied-until.md)
- [A line that OTLP carried lost its resource's fields](bugs/0.3.0/otlp-line-loses-resource.md)
- [A line whose last field was empty was rejected](bugs/0.3.0/tabs-empty-last-field.md)
- [A link to files with the names of months lost one](bugs/0.3.0/link-with-months-loses-file.md)
- [A name with two meanings got the wrong one](bugs/0.3.0/names-with-two-meanings.md)
- [A new leader's reports waited for a flood's windows to load](bugs/0.3.0/reports-wait-for-loads.md)
- [A node stayed down after passing trouble](bugs/0.3.0/passing-trouble-exits-2.md)
- [A node with a full disk kept expired totals, and never returned](bugs/0.3.0/aside-node-keeps-expired-totals.md)
- [A packaged site stopped at its first query that needs DuckDB](bugs/0.3.0/packaged-site-dies.md)
- [A pattern with a letter beyond ASCII never matched](bugs/0.3.0/skip-pattern-misses-non-ascii.md)
- [A percentile rule made a flooded site's reports late](bugs/0.3.0/percentile-rule-slows-reports.md)
- [A polling client waited in the hold that followed a long one](bugs/0.3.0/poller-waits-in-next-hold.md)
- [A posted batch without its `#Fields` line was misread](bugs/0.3.0/site-forgets-fields.md)
- [A read got 500 when two threads wrote cursors at once](bugs/0.3.0/cursor-shares-race.md)
- [A record file that could not be read was never repaired](bugs/0.3.0/unreadable-segment-stalls-repair.md)
- [A record's column in a subquery's FROM clause was not bound](bugs/0.3.0/record-column-in-subquery-from.md)
- [A repeated Parquet export stopped for good at a quiet minute](bugs/0.3.0/parquet-archive-stops-at-quiet-minute.md)
- [A search missed a whole number that was a double](bugs/0.3.0/search-misses-round-number.md)
- [A site that heard no hub expired records that a query needed](bugs/0.3.0/cut-off-site-expires-needed.md)
- [A slip in a format file made a column null in every record](bugs/0.3.0/format-file-drops-column.md)
- [A slowly refreshed query was late when its site could no longer send](bugs/0.3.0/slow-refresh-cut-way-up.md)
- [A snapshot from before the release was confirmed booked records behind a final](bugs/0.3.0/old-format-snapshot-books-behind-final.md)
- [A test failed when a draft was renamed](bugs/0.3.0/folder-walk-meets-draft.md)
- [A test of the console clicked beside a button](bugs/0.3.0/click-meets-moved-button.md)
- [A test of the console never got its click through](bugs/0.3.0/click-meets-replaced-heading.md)
- [A test of the shipper failed by one line](bugs/0.3.0/nginx-logs-after-closing.md)
- [A token's file with a byte order mark put the token into a stack trace](bugs/0.3.0/token-file-with-bom.md)
- [A write-off made windows 410 that could have had no final](bugs/0.3.0/write-off-gives-up-too-much.md)
- [A wrong clock moved totals in a long Kafka backlog](bugs/0.3.0/kafka-wrong-clock-in-backlog.md)
- [Accepting a loss made windows 410 that began after the restore](bugs/0.3.0/accepted-loss-gives-up-new-windows.md)
- [After a plain power cut, a site rejected late lines for good](bugs/0.3.0/power-cut-rejects-late-lines.md)
- [An alert's records were shown without its filters](bugs/0.3.0/console-drops-filters.md)
- [An argument with an at sign was replaced by a file](bugs/0.3.0/cli-expands-at-sign.md)
- [An emptied row of a lookup silenced a rule](bugs/0.3.0/emptied-row-silences-rule.md)
- [An open answer by region fell after a hub had lost its disk](bugs/0.3.0/answer-by-region-falls.md)
- [Casts at the PostgreSQL port rounded, and rows of parameters were refused](bugs/0.3.0/port-casts-and-rows.md)
- [Compaction emptied the rejected topic](bugs/0.3.0/kafka-rejected-topic-compacted.md)
- [Five limits had no share for each token](bugs/0.3.0/limits-without-shares.md)
- [Kafka removed records of a batch that was under way](bugs/0.3.0/kafka-thinned-batch.md)
- [Merging small groups held up every report of a site](bugs/0.3.0/merging-holds-up-reports.md)
- [More rules that paged late](bugs/0.3.0/rules-that-waited.md)
- [One flipped bit in the spill changed a final](bugs/0.3.0/damaged-spill-changes-final.md)
- [Open windows with a FILTER were 503 after the upgrade from 0.1.0](bugs/0.3.0/filter-windows-lost-at-upgrade.md)
- [Optional columns let any line with a time count as a request](bugs/0.3.0/optional-columns-admit-any-line.md)
- [Orders of joins, rows and texts that were lost](bugs/0.3.0/orders-that-were-lost.md)
- [Refusals that would keep finals equal, and what they broke](bugs/0.3.0/refusals-that-were-tried.md)
- [Retained totals could take a disk's last byte](bugs/0.3.0/panes-take-the-reserve.md)
- [Rows with equal labels made one alert](bugs/0.3.0/equal-rows-one-alert.md)
- [Stored lines missed their `#Fields` line](bugs/0.3.0/stored-lines-miss-header.md)
- [The command line did not say that a column was added later](bugs/0.3.0/cli-hides-added-column.md)
- [The console gave two questions the wrong span](bugs/0.3.0/console-misstates-span.md)
- [The console lost what was typed or chosen](bugs/0.3.0/console-loses-choices.md)
- [The console read a standing query with today's lookup](bugs/0.3.0/console-needs-current-lookup.md)
- [The console showed a part of an answer as the whole](bugs/0.3.0/console-shows-part-as-whole.md)
- [The console showed no whole window of a query with many slides](bugs/0.3.0/console-shows-no-whole-window.md)
- [The package could not log in to Kafka with Kerberos](bugs/0.3.0/package-lacks-kerberos.md)
- [The tests' JVM crashed now and then](bugs/0.3.0/compiler-crash.md)
- [Two messages about certificates gave bad advice](bugs/0.3.0/advice-about-certificates.md)
- [Two shippers that started together both sent a log](bugs/0.3.0/two-shippers-start-together.md)
- [Two stale reads just after a write-off](bugs/0.3.0/reads-after-a-write-off.md)
- [Two values that an export mishandled](bugs/0.3.0/export-values-at-the-edge.md)
- [Unread windows of an early `since` expired at the sites](bugs/0.3.0/old-since-is-not-held.md)
- [What became of the leads about the connectors and the console](bugs/0.3.0/leads-of-the-connectors.md)

### expiry and clocks

- [A held seal vouched for a hub's slow clock](bugs/0.3.0/held-seal-vouches-for-slow-hub.md)
- [A restored hub expired finals by an old retention](bugs/0.3.0/outdated-retention.md)
- [The seal leapt over a backlog when the time was known again](bugs/0.3.0/slow-clock-makes-backlog-late.md)

### floods and overload

- [A flood alone made small queries stale](bugs/0.3.0/flat-flood.md)
- [A half-broken route stalled a site each minute](bugs/0.3.0/route-stalls-each-minute.md)
- [The pauses of starved nodes passed for a thin link, and finals stalled](bugs/0.3.0/pauses-pass-for-a-thin-link.md)
- [Why flooded answers were over 12 s stale](bugs/0.3.0/fresh-in-a-flood.md)

### ingest and the site's log

- [A node could not start on an unreadable head of its newest record file](bugs/0.3.0/unreadable-newest-segment.md)
- [A refused site's own answers hid its loss](bugs/0.3.0/refused-site-hides-loss.md)
- [An emptied hub made a sound site reject a backlog](bugs/0.3.0/emptied-hub-revives-loss.md)
- [Every restart took every sorted file for damaged](bugs/0.3.0/restart-suspects-sorted-files.md)
- [Four leads at the sites](bugs/0.3.0/site-leads-settled.md)
- [`accept-data-loss` did not free a site with a truncated file](bugs/0.3.0/accepted-loss-spent-in-vain.md)

### security

- [A customer could read through an operator's cursor](bugs/0.3.0/cursor-of-another-token.md)
- [A question counted twice against its quota](bugs/0.3.0/question-counts-twice.md)
- [A revoked token went on reading its export](bugs/0.3.0/revoked-token-keeps-exporting.md)
- [A token with a condition got no second page](bugs/0.3.0/customer-cannot-page.md)
- [Deep SQL overflowed a site node's stack](bugs/0.3.0/deep-sql-overflows-stack.md)
- [Large statements, sent together, stopped a hub](bugs/0.3.0/large-statements-fill-heap.md)
- [One customer's slow questions kept the operator out](bugs/0.3.0/slow-questions-keep-others-out.md)
- [One customer's slow standing queries made pages late](bugs/0.3.0/slow-queries-hold-up-pages.md)
- [One question with nested `nullif` stopped a node](bugs/0.3.0/nested-nullif-stops-node.md)
- [One token took all of a site's exports](bugs/0.3.0/one-token-takes-exports.md)
- [One token took every PostgreSQL session, and kept them when it was revoked](bugs/0.3.0/one-token-takes-postgres-port.md)
- [Replacing the authority locked out a site that the file lacked](bugs/0.3.0/stale-file-retires-authority.md)
- [The warning of a certificate's end overlooked the one for HTTPS](bugs/0.3.0/half-renewal-hides-expiry.md)
- [Three limits had no share for each token](bugs/0.3.0/last-shares-for-tokens.md)
- [`init` forgot the revocations](bugs/0.3.0/init-forgets-revocations.md)

### the fleet

- [A hub that was added again brought back a query after its 404](bugs/0.3.0/hidden-hub-revives-query.md)

### the hub

- [A DELETE by name hit another query](bugs/0.3.0/delete-by-name.md)
- [A confirmed `apply site` was undone by an earlier one](bugs/0.3.0/confirmed-edit-is-undone.md)
- [A first reader did not wait for a window that the sites had dropped](bugs/0.3.0/first-reader-of-dropped-window.md)
- [A hidden site decided whether a customer's answer was exact](bugs/0.3.0/hidden-site-decides-exact.md)
- [A hub on its old folder changed a final](bugs/0.3.0/old-disk-changes-final.md)
- [A hub stopped while many sites came into reach](bugs/0.3.0/hub-stops-while-ranking-sites.md)
- [A hub that was added again discarded the only copy of a final](bugs/0.3.0/readded-hub-discards-only-copy.md)
- [A hub that was added again gave open answers for finals](bugs/0.3.0/readded-hub-reopens-finals.md)
- [A hub's first queries could hang it for good](bugs/0.3.0/first-queries-hang-hub.md)
- [A hub's removal and a write-off waited for each other](bugs/0.3.0/hub-removal-waits-for-good.md)
- [A malformed copy of an archive stopped a hub](bugs/0.3.0/malformed-archive-stops-hub.md)
- [A new query took a lookup that had been replaced](bugs/0.3.0/query-takes-replaced-lookup.md)
- [A query came back after its DELETE had got 404](bugs/0.3.0/denied-query-returns.md)
- [A question with a short timeout lacked every site](bugs/0.3.0/question-lacks-every-site.md)
- [A site that the fleet lacked confirmed records](bugs/0.3.0/unlisted-site-gives-receipts.md)
- [A site that was retired while cut off went on confirming records](bugs/0.3.0/retired-while-cut-off.md)
- [A stream skipped a final that had been withheld for a moment](bugs/0.3.0/stream-skips-withheld-final.md)
- [A window stayed 410 although its final had been copied](bugs/0.3.0/copied-final-stays-gone.md)
- [After disk snapshots, a site booked records behind a final](bugs/0.3.0/snapshot-books-behind-final.md)
- [An absent site undid an acknowledged change of a lookup](bugs/0.3.0/lookup-change-is-undone.md)
- [An added site never heard of its write-off](bugs/0.3.0/added-site-misses-write-off.md)
- [An edit was called refused, and took effect later](bugs/0.3.0/refusal-during-a-vote.md)
- [An outdated file erased a dimension from the roll-up](bugs/0.3.0/stale-schema-erases-roll-up.md)
- [An outdated file undid a change of region](bugs/0.3.0/stale-apply-undoes-region.md)
- [The hubs cleared away a lookup's version that a query needed](bugs/0.3.0/lookup-cleared-under-query.md)
- [The known cases in which finals can differ, once more](bugs/0.3.0/finals-that-can-differ.md)
- [Two open answers that fell at one hub](bugs/0.3.0/answers-that-fell-at-one-hub.md)

### the link

- [Exact and complete answers lacked `final` for a moment](bugs/0.3.0/exact-answers-without-their-mark.md)

### the shipper and formats

- [A batch that got 400 moved the lease](bugs/0.3.0/refused-batch-moves-lease.md)
- [A batch under another mapping was dropped as a retry](bugs/0.3.0/other-mapping-taken-for-retry.md)
- [A binary body's second batch was passed over](bugs/0.3.0/binary-body-drops-its-rest.md)
- [A follower that could not call its leader made records late](bugs/0.3.0/one-way-cut-makes-late.md)
- [A lagging follower dropped an added field](bugs/0.3.0/lagging-node-drops-added-field.md)
- [A late line brought an old header back](bugs/0.3.0/late-line-forgets-new-fields.md)
- [A link's missed targets are told by time, and names only confirm](bugs/0.3.0/link-targets-by-time.md)
- [A mended format hid a lost state](bugs/0.3.0/mended-format-hides-lost-state.md)
- [A mended layout did not apply to kept lines](bugs/0.3.0/mended-tabs-layout-is-ignored.md)
- [A new site dropped the added fields of its first batch](bugs/0.3.0/new-site-drops-added-fields.md)
- [A restart forgot a header whose file was gone](bugs/0.3.0/shipper-restart-forgets-fields.md)
- [A retry counted twice after a link broke for 2 s](bugs/0.3.0/short-link-outage-doubles-retry.md)
- [A retry counted twice after an outage of over ten minutes](bugs/0.3.0/retry-doubles-after-long-outage.md)
- [A reused name got no lease](bugs/0.3.0/reused-name-gets-no-lease.md)
- [A second failure of one second made a record late](bugs/0.3.0/second-failure-makes-late.md)
- [A server's own message held a site's finals](bugs/0.3.0/server-messages-hold-finals.md)
- [An integer with an exponent cost a whole OTLP request](bugs/0.3.0/otlp-exponent-drops-batch.md)
- [An nginx list shifted fields](bugs/0.3.0/nginx-list-shifts-fields.md)
- [Autumn's repeated hour was an hour too old](bugs/0.3.0/repeated-hour-is-misread.md)
- [Files with unusual names were never sent](bugs/0.3.0/shipper-misses-named-files.md)
- [JSON objects without line feeds were refused](bugs/0.3.0/objects-without-line-feeds.md)
- [Lines that are in no file](bugs/0.3.0/lines-in-no-file.md)
- [Lines were read by another file's header](bugs/0.3.0/headers-of-other-files.md)
- [Logs with as many columns shared one header](bugs/0.3.0/fields-lines-confused.md)
- [Many logs, or a nightly gzip, stopped the shipper](bugs/0.3.0/shipper-out-of-memory.md)
- [OTLP dropped booleans, arrays and empty values](bugs/0.3.0/otlp-drops-values.md)
- [Requests behind an agent's prefix were taken for messages](bugs/0.3.0/prefixed-requests-are-skipped.md)
- [Retiring a site counted lines twice](bugs/0.3.0/retirement-doubles-lines.md)
- [Senders that had closed their side lost or doubled batches](bugs/0.3.0/half-closed-senders.md)
- [Sites went missing during the upgrade from ace37b75](bugs/0.3.0/mixed-releases-lose-sites.md)
- [The Java producer was stuck on its own saved batch](bugs/0.3.0/record-producer-stuck-on-own-batch.md)
- [The connectors read another time than the site](bugs/0.3.0/record-time-member.md)
- [The lease passed the last lines of an archive](bugs/0.3.0/archive-with-later-lines.md)
- [The manual's syslog-ng destination dropped requests without bytes](bugs/0.3.0/syslog-ng-drops-dashes.md)
- [The shipper's lease passed unread files](bugs/0.3.0/shipper-lease-passes-files.md)

## bugs/0.4.0

### Kafka

- [Kafka records were misread after retention had deleted their header](bugs/0.4.0/kafka-batch-ends-at-header.md)

### SQL

- [A customer's query took over another's table of answers](bugs/0.4.0/customers-name-takes-over-answers-table.md)
- [A lookup's row that looked empty had a null key](bugs/0.4.0/lookup-rows-that-look-empty.md)
- [A pair that is tested against a subquery was miscounted](bugs/0.4.0/pair-in-subquery-miscounts.md)
- [A prepared `SELECT *` gave values under other columns' names](bugs/0.4.0/prepared-statement-swaps-columns.md)
- [A record that overflowed was silently left out at the PostgreSQL port](bugs/0.4.0/port-overflows-silently.md)
- [A running query's own definition was refused after a column was added](bugs/0.4.0/added-column-refuses-repeated-put.md)
- [A stored query kept the faults of the release that had cut it](bugs/0.4.0/old-query-keeps-wrong-cut.md)
- [One customer's stopped queries left the others to start new children](bugs/0.4.0/others-wait-for-used-up-child.md)
- [One statement's memory made the next one fail](bugs/0.4.0/child-keeps-freed-memory.md)
- [Several `arg_max` named a request that nobody made](bugs/0.4.0/arg-max-mixes-requests.md)
- [The PostgreSQL port gave other values than PostgreSQL, with no error](bugs/0.4.0/port-differs-without-error.md)
- [The PostgreSQL port refused some statements that drivers write](bugs/0.4.0/port-refuses-drivers-spellings.md)
- [The PostgreSQL port showed a part as the whole](bugs/0.4.0/port-shows-backlog-as-whole.md)
- [`max(x, n)` over answers was merged, and a BLOB came back as its text](bugs/0.4.0/reader-merges-top-values.md)

### alerts

- [A customer's streams held up rules over answers](bugs/0.4.0/customer-holds-up-rules.md)
- [A hub that is cut off can revive a page](bugs/0.4.0/cut-off-hub-revives-page.md)
- [A lookup's upload stopped a rule over answers](bugs/0.4.0/upload-breaks-reader.md)
- [A query that arrived after its lookup's version was cleared away stayed `running`](bugs/0.4.0/query-without-its-lookup.md)
- [A quick rolling restart repeated a page](bugs/0.4.0/rolling-restart-repeats-page.md)
- [A restarted hub repeated a page that the other had ended](bugs/0.4.0/restarted-hub-repeats-ended-page.md)
- [A rule on a maximum or minimum paged on a window's first records](bugs/0.4.0/rule-on-extreme-pages-falsely.md)
- [A rule paged falsely after its source gained an upper limit](bugs/0.4.0/source-gains-upper-limit.md)
- [A sliding rule paged for a blip](bugs/0.4.0/sliding-rule-pages-falsely.md)
- [A tolerance went by all sites, although WHERE left only some](bugs/0.4.0/tolerance-ignores-where.md)
- [An added column changed a query at its lookup's next upload](bugs/0.4.0/added-column-changes-query.md)
- [An alert ended although a missing site had records in its row](bugs/0.4.0/records-sent-ahead-hold-no-alert.md)
- [An edit left a sliding rule blind, or judged it on a few seconds](bugs/0.4.0/edited-sliding-rule.md)
- [An edit lost a page, or sent it twice](bugs/0.4.0/edit-restarts-rule.md)
- [An incident within an outage of Alertmanager paged nobody](bugs/0.4.0/page-lost-in-outage.md)
- [One failed window of its source silenced a rule for an hour](bugs/0.4.0/failed-window-silences-rule.md)
- [Rules over answers fired for good on steady traffic](bugs/0.4.0/rule-over-answers-pages-on-steady-traffic.md)
- [Silence ended a page when one dead producer followed another](bugs/0.4.0/one-dead-producer-after-another.md)

### clients and tests

- [A board of more than a day stayed empty](bugs/0.4.0/board-of-days-stays-empty.md)
- [A command with `--topology` acted on the cluster of `$SKYCUBE_URL`](bugs/0.4.0/named-cluster-is-ignored.md)
- [A trial never became final after a site's leader was killed](bugs/0.4.0/trial-never-final-after-failover.md)
- [An export of an edited or added-again query lacked windows, or had them twice](bugs/0.4.0/export-of-edited-query.md)
- [The console lost saves, and showed other lines or totals under an alert's name](bugs/0.4.0/console-loses-saves.md)
- [The console showed another time, or other records, than were asked for](bugs/0.4.0/console-shows-other-time.md)
- [The dashboard charted false dips, and failed on old ranges](bugs/0.4.0/dashboard-shows-parts-of-steps.md)
- [`query apply --replace` gave a pinned query a new lookup](bugs/0.4.0/apply-unpins-lookup.md)

### expiry and clocks

- [The aged bench gave 410 for finals that should be kept](bugs/0.4.0/aged-bench-expires-owed-windows.md)

### floods and overload

- [A damaged page of the spill could be read before it was checked](bugs/0.4.0/spill-checked-before-output.md)
- [Many open windows killed a site's nodes and stopped both hubs](bugs/0.4.0/open-windows-fill-heaps.md)
- [Quick edits of one query stalled both hubs, and skipped the quotas](bugs/0.4.0/customers-edits-stall-hubs.md)
- [Slow was taken for dead, and recovery added work](bugs/0.4.0/slow-is-taken-for-dead.md)

### ingest and the site's log

- [A drain sealed past the lateness and the leases](bugs/0.4.0/drain-ignores-lateness.md)
- [A noexec /tmp stopped site nodes, and a new JDK stopped SQL](bugs/0.4.0/hardened-server-stops-node.md)
- [A raised lateness counted twice, and paged for good](bugs/0.4.0/raised-lateness.md)
- [A rollback in a drain rejected the backlog, and left no mark](bugs/0.4.0/rollback-in-drain.md)
- [A site that no hub had followed promised too much](bugs/0.4.0/site-that-no-hub-has-followed.md)
- [An unnamed retry cannot be told from an equal batch](bugs/0.4.0/unnamed-retry-examined.md)
- [Certificates of 0.3.0 let an added site give void receipts](bugs/0.4.0/old-certificates-give-void-receipts.md)
- [Some errors of OTLP were not in OTLP's form](bugs/0.4.0/otlp-errors-are-no-status.md)
- [Three copies that were damaged in different places were all given up](bugs/0.4.0/every-copy-damaged.md)
- [Three holes in new fixes: a second drain, a renewal, and a cast at the port](bugs/0.4.0/holes-in-the-fixes-of-drains-and-the-port.md)

### the hub

- ["Nothing has changed", but it did later](bugs/0.4.0/nothing-has-changed-was-untrue.md)
- [A DELETE that got 503 removed a query whose PUT then got 200](bugs/0.4.0/failed-change-undoes-later-one.md)
- [A bound widened at equal coverage](bugs/0.4.0/wider-cap-at-equal-coverage.md)
- [A chain of queries over answers was exact without windows that had not begun](bugs/0.4.0/chain-is-exact-without-unbegun-windows.md)
- [A cursor outlasted sharing, and anybody could read the queries' names](bugs/0.4.0/default-leaks.md)
- [A customer with one site got an inexact answer after an exact one, in spite of `after`](bugs/0.4.0/hidden-sites-defeat-after.md)
- [A drain cost windows their finals at a write-off](bugs/0.4.0/drain-costs-windows-at-write-off.md)
- [A drain held every rule that looks back](bugs/0.4.0/drain-blinds-rules-over-answers.md)
- [A hub did not copy the final that its reader had seen](bugs/0.4.0/final-not-copied-for-reader.md)
- [A hub that was away for five minutes never caught up](bugs/0.4.0/returning-hub-never-catches-up.md)
- [A power cut during a flush cost a hub its whole store](bugs/0.4.0/torn-manifest-costs-store.md)
- [A query that no longer compiles stopped the hub at its next final](bugs/0.4.0/unfit-query-stops-maker.md)
- [A question over thousands of unmade windows never ended](bugs/0.4.0/question-over-reader-never-ends.md)
- [A replacement showed the finals of its twin, and was then withdrawn](bugs/0.4.0/twin-shows-final-of-lost-confirmation.md)
- [A replacement's confirmation was lost with a disk, and finals changed](bugs/0.4.0/lost-confirmation-changes-final.md)
- [A retirement within a drain stopped all finals](bugs/0.4.0/retirement-in-drain-stops-finals.md)
- [A rule on a maximum, a mean or a percentile of answers paged only after its window](bugs/0.4.0/latency-rule-over-answers-waits.md)
- [A site of the last release ran on after the confirmation](bugs/0.4.0/old-site-runs-on-after-confirmation.md)
- [A site on a congested link could not be retired](bugs/0.4.0/slow-site-cannot-be-retired.md)
- [A stream went by the time of its request after an edit](bugs/0.4.0/stream-goes-by-old-time.md)
- [A stream with a bad revision, and an edit, stopped both hubs](bugs/0.4.0/bad-after-and-edit-stop-hubs.md)
- [A sum over answers had an upper bound below the truth](bugs/0.4.0/merged-rows-hide-unlisted.md)
- [A sum over the answers of a query with HAVING lost its lower bound](bugs/0.4.0/sum-over-answers-loses-lower-bound.md)
- [An archive of a query over answers dropped a write-off](bugs/0.4.0/archive-drops-readers-write-off.md)
- [An edit of the window's length counted some time twice](bugs/0.4.0/edited-window-counts-twice.md)
- [An open answer over answers was exact for no single position](bugs/0.4.0/coverage-over-answers.md)
- [An operator was given a customer's query for its own](bugs/0.4.0/operator-gets-customers-query.md)
- [An upgrade, or a rollback, stopped every chain of queries over answers](bugs/0.4.0/upgrade-breaks-chained-readers.md)
- [Expired windows passed for empty ones, or spoilt a new reader](bugs/0.4.0/expired-windows-pass-for-empty.md)
- [Hubs that had heard no site acknowledged changes without a quorum](bugs/0.4.0/hubs-alone-acknowledge.md)
- [Streams and rules over answers lost finals after an edit of their source](bugs/0.4.0/stream-over-edited-source-skips-finals.md)
- [The finals of a query over answers were lost with their source](bugs/0.4.0/readers-finals-have-no-owner.md)

### the link

- [Dozens of percentile listings on one view had late finals](bugs/0.4.0/many-percentiles-delay-finals.md)

### the shipper and formats

- [A shield's batch was 400, and a shipper kept its old token](bugs/0.4.0/good-requests-were-refused.md)
- [A slip in `only_if` passed over every line for good](bugs/0.4.0/only-if-slip-spends-lines.md)
- [CDNs' inner requests were counted, and CloudFront's paths stayed escaped](bugs/0.4.0/cdn-inner-requests.md)
- [Lines that are in no file cannot be saved, and now raise an alert](bugs/0.4.0/lines-in-no-file.md)
- [OTLP's records lost their resource's domain, or their own time](bugs/0.4.0/otlp-loses-resource-and-time.md)
- [Two shippers sent one log for good](bugs/0.4.0/two-shippers-double-log.md)
