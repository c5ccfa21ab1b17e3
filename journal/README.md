# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. At the
end there is one for each bug that has been mended. Figures
date from when the decision was made, mostly on a shared and busy machine; the results are in the [README](../README.md).
"The referee" is an outside harness that judged the system through its public interface. It is not in this repository.
Older entries use [older names of classes](class-names.md).

**The key decisions**

| decision | entries |
| --- | --- |
| Records stay at their site, and only totals cross. | [prior-art](prior-art.md) |
| A site withholds and gives a cap, and never approximates. | [facts](facts.md), [top-k](top-k.md), [relative-caps](relative-caps.md) |
| Counts are coded against what both ends expect. | [codec](codec.md), [codec-speed](codec-speed.md) |
| A frame is built when the link can take it, and crosses once. | [link-controller](link-controller.md), [relay](relay.md) |
| No disk is trusted after a restart. | [site-log](site-log.md), [bad-disks](bad-disks.md) |
| Finals wait for silent producers, and for a quorum of the sites. | [silent-producer-moves-totals](silent-producer-moves-totals.md), [claims](claims.md) |
| A hub merges on arrival and sweeps nothing, and a flood's tail goes beside the chain. | [numbered-postings](numbered-postings.md), [agenda](agenda.md), [tail-pages](tail-pages.md) |
| DuckDB runs the SQL above the totals. | [outer-sql](outer-sql.md) |
| The protocol runs on a simulated clock too, and is checked from outside. | [simulator](simulator.md), [independent-checks](independent-checks.md) |

**The idea**
- [prior-art](prior-art.md): why raw records cannot cross, what others have sent in their place, and why this design.

**Into a site**
- [producer-names](producer-names.md): the same receipt for 500,000 producers, without keeping their bad lines.
- [shipper](shipper.md): exactly once from log files that are renamed, copied, compressed and moved.
- [parser](parser.md): a parser of our own for lines, held to Jackson's verdicts.
- [batch-format](batch-format.md): the bytes of a batch in the log and on disk, and why they are not Parquet.
- [site-log](site-log.md): the pace and size of Raft entries, writes to disk, seals and checkpoints.
- [bad-disks](bad-disks.md): why no disk is trusted after a restart, and how a node earns back its vote.
- [log-identity](log-identity.md): telling an outdated hint, a second process, a fork and another site's log.
- [witness](witness.md): why no hub can prove two rebooted disks current, so that a site waits for its third node.
- [operator-slips](operator-slips.md): forks that are kept, outdated files, and a restore that one hub missed.
- [full-disks](full-disks.md): why one full node steps aside, and why a site that refuses records seals nothing.
- [node-faults](node-faults.md): reads after a lost leader, a backup over a running node, a slow start, and a wrong first schema.
- [port-limits](port-limits.md): whom to drop when a port is full, and a buffer that two connections shared.
- [jvm](jvm.md): the collector and compiler flags of a site node.
- [site-cpu](site-cpu.md): where a site's CPU went, and what took a fifth off it.
- [silent-producer-moves-totals](silent-producer-moves-totals.md): leases, and what it costs to hold a seal for 15 minutes.
- [shipper-lease](shipper-lease.md): how far the shipper says that it has sent.
- [shipper-keeps-every-line](shipper-keeps-every-line.md): one rule for when a line is done with.
- [stock-retries-count-twice](stock-retries-count-twice.md): telling a retry from an honest equal batch, without a sequence number.
- [shipper-layout-or-garbage](shipper-layout-or-garbage.md): which bad lines the finals wait for.
- [site-near-its-limit](site-near-its-limit.md): blocking sockets under Ratis, the pace of entries, and binary batches.
- [kafka](kafka.md): Kafka, exactly once.
- [log-formats](log-formats.md): logs as they are.
- [nulls](nulls.md): nulls without a new data path.
- [sorted-segments](sorted-segments.md): sorting record files once they have ended.
- [ratis-changes](ratis-changes.md): what the site's log adds to Ratis.
- [connector-memory](connector-memory.md): one budget for a connector's memory.
- [kafka-progress-at-site](kafka-progress-at-site.md): where a Kafka partition stands when its group is gone.
- [lease-moves-on-proof](lease-moves-on-proof.md): a lease moves only on proof.
- [starts-on-old-disks](starts-on-old-disks.md): one check for every start on disks that may be old.

**A site's cube**
- [aggregation](aggregation.md): totalling 400 views in the time of a few.
- [like](like.md): LIKE in linear time, and a bound on the work of one query's conditions.
- [panes](panes.md): what a sealed slice leaves on disk, and when records are scanned again instead.
- [followers](followers.md): why followers copy the leader's panes, rather than aggregate or replay.
- [standing-roll-up](standing-roll-up.md): the view that outlives the records, and what it costs.
- [roll-up-copies](roll-up-copies.md): copying the roll-up, retention in the log, and three faults after expiry.
- [roll-up-dimensions](roll-up-dimensions.md): which dimensions outlive their records, and how that can change safely.

**Across the link**
- [facts](facts.md): why a site keeps what is unsent, not what was sent.
- [codec](codec.md): three codecs, the distance to the entropy, and the waste that lay outside the coding.
- [top-k](top-k.md): asking for the contenders, against sending the view whole.
- [narrow-bounds](narrow-bounds.md): keeping a top 100 within 2% through floods and elections.
- [relay](relay.md): one hub passes frames on, so each fact crosses a thin link once.
- [tunnels](tunnels.md): a leader that cannot reach a hub sends through a follower, and keeps leading.
- [link-controller](link-controller.md): a measured rate, against a ladder of levels.
- [scaling](scaling.md): how bytes grow, what a failover costs, and foretelling a backlog's end.
- [link-transport](link-transport.md): what TLS costs, and threads against a selector.
- [relative-caps](relative-caps.md): how sites stay silent about groups that cannot meet a floor, a ratio or a mean.
- [codec-speed](codec-speed.md): decoding frames faster, without more bytes.
- [tail-pages](tail-pages.md): a flood's tail as sorted pages, outside the chain.
- [cold-groups](cold-groups.md): a flood's small groups stay in their increments.
- [low-floors](low-floors.md): a flood under a floor that is lower than the number of sites.
- [operators-bytes](operators-bytes.md): where 400 queries' bytes go, and why they miss 400 kB.
- [percentile-bands](percentile-bands.md): histograms that are fine only near their percentiles.
- [rules-at-many-sites](rules-at-many-sites.md): rules on ratios at 60 and 300 sites.
- [operators-bytes-again](operators-bytes-again.md): a second attempt at 400 kB for 400 queries.
- [shared-tails](shared-tails.md): a flood's keys cross once, whatever the windows.

**At a hub**
- [sql](sql.md): the choice of parser, and evaluating a query over bounds.
- [large-sums](large-sums.md): sums beyond 2^63 that cost ordinary sums nothing, and an `avg` with DuckDB's last bit.
- [cursors](cursors.md): cursors that last 30 s in bounded memory, then on disk, and through a restart or a power cut; why not through a lost disk.
- [hub-capacity](hub-capacity.md): a pace for backlogs, and listings that do not fit a hub's memory.
- [hub-throughput](hub-throughput.md): what kept a hub from 300 sites, and why a restart hurt the other hub.
- [return](return.md): why the hubs fell silent, and rankings were wide, when a site came back.
- [missed-frames](missed-frames.md): honouring `after` at a hub that was down, by copying the other hub's sheets.
- [query-names](query-names.md): repeating a DELETE safely, and when a hub may give up a final.
- [identity](identity.md): the cluster's id, foreign folders and certificates, gaps in a hub's store, and its full disk.
- [fleet](fleet.md): one description of the cluster that two hubs agree on, and a site's log that forks.
- [hub-membership](hub-membership.md): when a starting hub may serve, and why no quorum of sites can fence a removed one.
- [regions](regions.md): changing a site's region, with one value for it throughout each answer.
- [data-loss](data-loss.md): noticing a restored site with one hub, marking what regresses, and the case that cannot be closed.
- [silent-differences](silent-differences.md): SQL that DuckDB reads otherwise, scrapes that were cut off, and the locale.
- [console](console.md): charts that claim nothing that was not measured.
- [hub-seams](hub-seams.md): cutting the hub into parts that can be rebuilt one by one.
- [sorting-at-the-node](sorting-at-the-node.md): sorting and searching an answer over all its rows.
- [alerts](alerts.md): alerts that silence cannot resolve.
- [agenda](agenda.md): visiting a plan only on an event or a deadline.
- [numbered-postings](numbered-postings.md): from a decoded frame to the merged totals, by numbers.
- [catalog-changes](catalog-changes.md): changing a catalog of 10,000 queries.
- [short-heading](short-heading.md): a short heading, and many queries on one stream.
- [sliding-panes](sliding-panes.md): sliding windows from panes, which are not in the product yet.
- [token-conditions](token-conditions.md): where a token's condition joins a query, and the leaks around it.
- [certificates](certificates.md): replacing certificates while the cluster runs.
- [growing-schema](growing-schema.md): a schema that grows.
- [hub-heap](hub-heap.md): what a site costs of a hub's heap.
- [hub-returns](hub-returns.md): a hub's return must not make the other hub late.
- [quotas](quotas.md): quotas by admission.
- [three-hundred-sites-hub](three-hundred-sites-hub.md): a hub under hundreds of sites: what grew with sites times queries.
- [upgrades](upgrades.md): upgrading node by node.
- [three-hundred-sites-again](three-hundred-sites-again.md): 300 sites and 10,000 queries, tried again.
- [alert-runs](alert-runs.md): an alert's wait is a run of windows.
- [token-shares](token-shares.md): a share of everything for each token.

**The sites' vote**
- [claims](claims.md): the sites record a claim before a hub shows a final; what it costs, and what remains.
- [votes-model](votes-model.md): a model of the override, and why a rebooted hub still waits.
- [new-seeds-after-the-vote](new-seeds-after-the-vote.md): five simulated runs that still fail.
- [log-witnesses](log-witnesses.md): six witnesses for each site's log.

**More SQL**
- [outer-sql](outer-sql.md): cutting DuckDB's SQL into parts, and folding what can be folded.
- [time-in-views](time-in-views.md): `ts` and `event_ts` at the sites.
- [log-lines](log-lines.md): records through a hub.
- [postgres-port](postgres-port.md): PostgreSQL's protocol, and enough of its catalog.
- [site-expressions](site-expressions.md): expressions that the sites work out.
- [distinct-counts](distinct-counts.md): counting distinct clients by sending only the strays.
- [try-corrupts-memory](try-corrupts-memory.md): why a lookup's values turned null.
- [operators-spellings](operators-spellings.md): questions as operators and their tools spell them.
- [dashboard-speed](dashboard-speed.md): panels, the first chart, and a top list with a percentile.
- [more-questions](more-questions.md): questions that were refused without need.
- [bounds-through-outer-sql](bounds-through-outer-sql.md): bounds and sure rows through outer SQL.
- [cuts-of-the-last-release](cuts-of-the-last-release.md): queries that release 0.2 has cut.
- [one-upper-limit-rule](one-upper-limit-rule.md): one rule for what an upper limit is.
- [parameters](parameters.md): what a parameter means.
- [statement-gate](statement-gate.md): one gate before DuckDB.

**Judging it**
- [simulator](simulator.md): the bugs that it found, those planted to test it, and what it cannot show.
- [operator-checks](operator-checks.md): the documents followed with one slip, and a moved node and full disks on separate machines.
- [catalog](catalog.md): its bound, how only differences cross, deletions as ranges of ids, and messages that stopped nodes.
- [growth](growth.md): what can grow in the fleet, the log's identity and the roll-up's copies, and a question that copied a file for ever.
- [ageing](ageing.md): what questions and departed sites left behind, old questions, and the work that grew with the files kept.
- [retained-totals](retained-totals.md): what a site keeps while another site or a hub is away.
- [year](year.md): a year on the virtual clock, month by month, and what it found.
- [lab](lab.md): auditing a run that no one machine can hold.
- [aged-bench](aged-bench.md): making three days of a cluster's past in two minutes, with no clock to set in a node.
- [baseline](baseline.md): the first commit that kept every promise, and its figures.
- [sixty-sites](sixty-sites.md): what broke at six, twenty and sixty sites, and the collapse that fed itself.
- [independent-checks](independent-checks.md): the checks of the promises from outside, and all their runs.
- [check-of-leases-and-votes](check-of-leases-and-votes.md): that check on leases, the vote, wider SQL and alerts.
- [check-of-the-new-data-path](check-of-the-new-data-path.md): the rebuilt data path, checked from outside.
- [runs-of-the-first-releases](runs-of-the-first-releases.md): runs of the first releases.
- [sixty-sites-again](sixty-sites-again.md): sixty real sites, flooded, with a hub lost.
- [three-hundred-sites](three-hundred-sites.md): 300 sites and 10,000 queries, on many machines.
- [check-of-sorted-files-and-growth](check-of-sorted-files-and-growth.md): checking sorted files, a growing fleet and the hub's new pace from outside.
- [sixty-sites-third-run](sixty-sites-third-run.md): sixty real sites, a third time.
- [soak](soak.md): ninety minutes under load and random faults.
- [three-versions](three-versions.md): three versions under one workload with faults.
- [last-check](last-check.md): the last independent check before 0.2.0.
- [last-runs](last-runs.md): the referee's last runs before 0.2.0.
- [pages-of-each-rule](pages-of-each-rule.md): one table of rules, faults and pages.
- [recovered-work](recovered-work.md): what was kept of the work that did not land.
- [review-of-file-handling](review-of-file-handling.md): a review of syncs, drafts and dropped errors.
- [history-checks](history-checks.md): two checks of the recorded histories.
- [open-leads](open-leads.md): leads that nobody has settled.
- [check-after-the-fixes](check-after-the-fixes.md): the checks after the fixes for 0.3.0.
- [limits-or-bugs](limits-or-bugs.md): which limits hid a broken promise.
- [tests-without-their-fixes](tests-without-their-fixes.md): do the tests fail without their fixes?.

**Bugs in a site's log**
- [accept-on-all-three](accept-on-all-three.md): accepting a loss gave up records that were still being copied.
- [broken-elections](broken-elections.md): two flaws in Ratis's elections.
- [chained-seal-holds](chained-seal-holds.md): producers that lagged could keep a window open for over 30 s.
- [failed-term-write-drops-log](failed-term-write-drops-log.md): after one failed sync, a node deleted its own sound log.
- [full-disk-empty-final](full-disk-empty-final.md): a node whose disk filled answered a question with a final count of 0.
- [full-disk-never-returns](full-disk-never-returns.md): after a full disk, two sound nodes saved nothing.
- [full-node-is-mute](full-node-is-mute.md): a node on a disk without a free byte could not vouch for a peer.
- [given-up-records-stop-expiry](given-up-records-stop-expiry.md): after a record file was given up, nothing expired any more.
- [half-a-file-on-each-disk](half-a-file-on-each-disk.md): a node confirmed a batch before it had the start of its file.
- [hung-leader-disk](hung-leader-disk.md): a leader whose disk hung stopped the site.
- [leader-says-aside-too-soon](leader-says-aside-too-soon.md): a full leader said too soon that it had stepped aside.
- [log-port-hangs-at-close](log-port-hangs-at-close.md): a node could hang for good while it adopted a checkpoint.
- [node-misses-many-elections](node-misses-many-elections.md): a node that had missed 1,000 elections never joined.
- [node-renamed](node-renamed.md): a replacement with a new name never joined.
- [pane-of-lost-fork](pane-of-lost-fork.md): a node gave a lost history's count as final.
- [quiet-producer-made-late](quiet-producer-made-late.md): a paused node made a quiet producer's records late.
- [receipt-after-vote](receipt-after-vote.md): a follower confirmed an entry after it had voted for a log without it.
- [receipt-from-full-disk](receipt-from-full-disk.md): the obvious fix for lost receipts opens another loss.
- [receipt-from-old-term](receipt-from-old-term.md): a candidate confirmed an entry of the leader that it had just voted out.
- [receipt-on-one-disk](receipt-on-one-disk.md): a follower confirmed an entry that it never wrote.
- [receipts-under-stalls](receipts-under-stalls.md): our fault tests never had a slow disk.
- [refusing-node-makes-late](refusing-node-makes-late.md): a node that refused records made a quiet producer's records late.
- [replaced-disks-lose-segment](replaced-disks-lose-segment.md): a node on an empty disk said 200 without one file of records.
- [rollback-drops-log](rollback-drops-log.md): going back a release could have dropped a site's log.
- [set-aside-copy](set-aside-copy.md): a passing read error could cost the only copy of a roll-up file.
- [slow-disks-save-nothing](slow-disks-save-nothing.md): syncs of 400 ms stopped a site's receipts.
- [slow-leader-disk](slow-leader-disk.md): a leader on a slow disk kept the lead, and refused most batches.
- [burst-withholds-receipts](burst-withholds-receipts.md): after a burst, a site gave no receipts until its cube had caught up.
- [third-disk-stays-full](third-disk-stays-full.md): after three full disks, the last node kept its expired files.
- [two-failures-make-late](two-failures-make-late.md): a rolling restart of the followers made a punctual producer's records late.
- [slow-vote](slow-vote.md): with one node down and another on a slow disk, a site elected no leader.
- [slow-receipts-make-late](slow-receipts-make-late.md): slow receipts made punctual producers' records late.
- [emptied-hub-revives-loss](emptied-hub-revives-loss.md): an emptied hub made a sound site reject a backlog.
- [restart-suspects-sorted-files](restart-suspects-sorted-files.md): every restart took every sorted file for damaged.

**Bugs in ingest and the shipper**
- [extension-second-rotation](extension-second-rotation.md): the shipper lost a copy that had been rotated twice.
- [old-patience-makes-late](old-patience-makes-late.md): after one outage the shipper waited 70 s at a paused node in the next.
- [otlp-expansion](otlp-expansion.md): thirty small OTLP requests ended a site node.
- [otlp-one-byte-drops-batch](otlp-one-byte-drops-batch.md): one bad value cost a whole OTLP request in JSON.
- [paused-shipper-skips-olddir](paused-shipper-skips-olddir.md): a paused shipper skipped a whole rotated file.
- [shipper-blind-in-outage](shipper-blind-in-outage.md): the shipper did not look at its logs during an outage.
- [shipper-compressed-log](shipper-compressed-log.md): the shipper dropped the later lines of a log that is written compressed.
- [shipper-ignores-uncounted](shipper-ignores-uncounted.md): the shipper said nothing of lines that no query counts.
- [shipper-many-logs](shipper-many-logs.md): a shipper with many logs paused at its first start and at each rotation.
- [shipper-slow-way](shipper-slow-way.md): a batch that needed over 5 s was sent for ever.
- [shipper-spends-good-lines](shipper-spends-good-lines.md): the shipper had the site reject good lines.
- [shipper-stops-at-rotation](shipper-stops-at-rotation.md): the shipper stopped at an ordinary rotation.
- [shipper-takes-neighbour](shipper-takes-neighbour.md): the shipper took another log for a rotated file.
- [shipper-two-logs-booked-late](shipper-two-logs-booked-late.md): a quiet log made a busy log's lines late.
- [shipper-unnoticed](shipper-unnoticed.md): lines that the shipper lost or doubled without a word.
- [shipper-waits-at-paused-node](shipper-waits-at-paused-node.md): the shipper waited 40 s at a paused node, and an outage's lines were booked late.
- [slow-clock-rejects-records](slow-clock-rejects-records.md): a slow clock had good lines rejected for good.
- [stale-replies-make-late](stale-replies-make-late.md): old failures used up the shipper's turns at nodes that served.
- [syslog-ng-stalls](syslog-ng-stalls.md): syslog-ng stalled on a batch of bad messages.
- [written-off-site-takes-records](written-off-site-takes-records.md): receipts for records that no answer counts.
- [wrong-schema-forgotten](wrong-schema-forgotten.md): a site forgot that its schema is wrong.
- [shipper-shifts-fields](shipper-shifts-fields.md): an unquoted nginx value with a space shifted the later fields.
- [misread-input](misread-input.md): YAML, URL parameters and CSV cells that were read as something else.
- [archive-with-later-lines](archive-with-later-lines.md): the lease passed the last lines of an archive.
- [binary-body-drops-its-rest](binary-body-drops-its-rest.md): a binary body's second batch was passed over.
- [fields-lines-confused](fields-lines-confused.md): logs with as many columns shared one header.
- [half-closed-senders](half-closed-senders.md): senders that had closed their side lost or doubled batches.
- [headers-of-other-files](headers-of-other-files.md): lines were read by another file's header.
- [lagging-node-drops-added-field](lagging-node-drops-added-field.md): a lagging follower dropped an added field.
- [lines-in-no-file](lines-in-no-file.md): lines that are in no file.
- [mended-format-hides-lost-state](mended-format-hides-lost-state.md): a mended format hid a lost state.
- [mended-tabs-layout-is-ignored](mended-tabs-layout-is-ignored.md): a mended layout did not apply to kept lines.
- [mixed-releases-lose-sites](mixed-releases-lose-sites.md): sites went missing during the upgrade from ace37b75.
- [new-site-drops-added-fields](new-site-drops-added-fields.md): a new site dropped the added fields of its first batch.
- [nginx-list-shifts-fields](nginx-list-shifts-fields.md): an nginx list shifted fields.
- [objects-without-line-feeds](objects-without-line-feeds.md): JSON objects without line feeds were refused.
- [one-way-cut-makes-late](one-way-cut-makes-late.md): a follower that could not call its leader made records late.
- [other-mapping-taken-for-retry](other-mapping-taken-for-retry.md): a batch under another mapping was dropped as a retry.
- [otlp-drops-values](otlp-drops-values.md): OTLP dropped booleans, arrays and empty values.
- [prefixed-requests-are-skipped](prefixed-requests-are-skipped.md): requests behind an agent's prefix were taken for messages.
- [record-producer-stuck-on-own-batch](record-producer-stuck-on-own-batch.md): the Java producer was stuck on its own saved batch.
- [record-time-member](record-time-member.md): the connectors read another time than the site.
- [refused-batch-moves-lease](refused-batch-moves-lease.md): a batch that got 400 moved the lease.
- [repeated-hour-is-misread](repeated-hour-is-misread.md): autumn's repeated hour was an hour too old.
- [retirement-doubles-lines](retirement-doubles-lines.md): retiring a site counted lines twice.
- [retry-doubles-after-long-outage](retry-doubles-after-long-outage.md): a retry counted twice after an outage of over ten minutes.
- [reused-name-gets-no-lease](reused-name-gets-no-lease.md): a reused name got no lease.
- [second-failure-makes-late](second-failure-makes-late.md): a second failure of one second made a record late.
- [server-messages-hold-finals](server-messages-hold-finals.md): a server's own message held a site's finals.
- [shipper-lease-passes-files](shipper-lease-passes-files.md): the shipper's lease passed unread files.
- [shipper-misses-named-files](shipper-misses-named-files.md): files with unusual names were never sent.
- [shipper-out-of-memory](shipper-out-of-memory.md): many logs, or a nightly gzip, stopped the shipper.
- [short-link-outage-doubles-retry](short-link-outage-doubles-retry.md): a retry counted twice after a link broke for 2 s.
- [shipper-restart-forgets-fields](shipper-restart-forgets-fields.md): a restart forgot a header whose file was gone.
- [late-line-forgets-new-fields](late-line-forgets-new-fields.md): a late line brought an old header back.

**Bugs in expiry, and with wrong clocks**
- [early-since-dropped](early-since-dropped.md): sites dropped totals that an absent hub still needed.
- [expiry-before-split](expiry-before-split.md): a percentile's window was neither final nor 410.
- [retained-lacks-new-query](retained-lacks-new-query.md): a new query's window was answered from records that were about to go.
- [expiry-overtakes-load](expiry-overtakes-load.md): records that expired while they were being read cost a window for good.
- [given-up-hides-older](given-up-hides-older.md): one window that was given up made all older ones 410.
- [given-up-hides-peers-final](given-up-hides-peers-final.md): a hub kept a 410 although the other hub had the final.
- [given-up-window-returns](given-up-window-returns.md): a window that was 410 came back as an empty answer.
- [hub-clock-cut-off](hub-clock-cut-off.md): a hub with a wrong clock died when it was cut off.
- [hub-starts-on-wrong-clock](hub-starts-on-wrong-clock.md): a hub that started on a wrong clock dated queries by it.
- [leader-clock-new-query](leader-clock-new-query.md): one site leader's clock made new queries begin in a year.
- [longer-finals-change-final](longer-finals-change-final.md): a longer retention made an expired final again, with other rows.
- [longer-retention-keeps-old-hold](longer-retention-keeps-old-hold.md): finals were deleted before their time, and made again.
- [minutes-expire-under-since](minutes-expire-under-since.md): the roll-up expired under a window that waited for it.
- [old-file-shortens-retention](old-file-shortens-retention.md): an older topology file deleted records and finals.
- [pending-file-freezes-window](pending-file-freezes-window.md): a file at a node out of reach froze an open window until its end.
- [retired-site-kills-window](retired-site-kills-window.md): a site that had left ended a window that it was not in.
- [rollup-hidden-by-pane](rollup-hidden-by-pane.md): a pane of 5 s hid the roll-up of its minute.
- [scrape-hub-clock](scrape-hub-clock.md): a hub's wrong clock emptied a query's scrape.
- [straddling-window-expires](straddling-window-expires.md): a window that began before its site turned 410.
- [time-back-forgets-windows](time-back-forgets-windows.md): a time that went back made a hub take open windows for final.
- [two-clocks-delete-finals](two-clocks-delete-finals.md): two wrong clocks deleted a hub's finals.
- [held-seal-vouches-for-slow-hub](held-seal-vouches-for-slow-hub.md): a held seal vouched for a hub's slow clock.
- [outdated-retention](outdated-retention.md): a restored hub expired finals by an old retention.
- [slow-clock-makes-backlog-late](slow-clock-makes-backlog-late.md): the seal leapt over a backlog when the time was known again.

**Bugs in what a hub answers, and in the fleet**
- [absent-hub-hides-missed-finals](absent-hub-hides-missed-finals.md): a hub that had been long away did not say that it lacked finals.
- [absent-hub-removes-other](absent-hub-removes-other.md): a hub that had only been stopped removed the hub that had its finals.
- [accept-loss-accepts-nothing](accept-loss-accepts-nothing.md): `accept-loss` succeeded and had done nothing.
- [backup-removes-hub](backup-removes-hub.md): a hub on a backup removed the hub that had its finals.
- [backups-repeat-edit](backups-repeat-edit.md): hubs on backups made an old edit again, and a final changed.
- [both-hub-disks-change-final](both-hub-disks-change-final.md): a final was made again without its written-off site.
- [change-at-no-site](change-at-no-site.md): a change that no site had stored made the hubs' finals differ.
- [delete-misses-newer](delete-misses-newer.md): a DELETE said 404, and the query lived on.
- [deleted-query-returns](deleted-query-returns.md): a DELETE was 404, and the query then came back.
- [deletion-at-absent-site](deletion-at-absent-site.md): a query vanished by a deletion that only an absent site had.
- [elections-end-the-wait](elections-end-the-wait.md): 32 changes of leader ended the wait after a site's restore.
- [exact-but-not-final](exact-but-not-final.md): a large answer was shown as exact and complete, but not final.
- [false-second-process](false-second-process.md): a hub warned of two processes where there was one.
- [final-only-at-lost-hub](final-only-at-lost-hub.md): a final that only a lost hub had was made again without its site.
- [healthy-hub-refuses-windows](healthy-hub-refuses-windows.md): a healthy hub refused windows.
- [held-for-absent-site](held-for-absent-site.md): a top list was held for replies that could not come.
- [hidden-hub-and-sites](hidden-hub-and-sites.md): a final that a lost hub had made out of sight was made again without its site.
- [hub-answers-too-soon](hub-answers-too-soon.md): a hub answered before it knew.
- [hub-moved-and-back](hub-moved-and-back.md): a hub's old folder passed for current.
- [hubs-moved-in-turn](hubs-moved-in-turn.md): finals were lost when both hubs were moved in turn.
- [long-absence-forgotten](long-absence-forgotten.md): a crash in one turn could make a hub forget that it may lack finals.
- [long-hold](long-hold.md): a wide answer is held for over 2 s (open).
- [lost-hub-returns](lost-hub-returns.md): two processes took part as one hub.
- [moved-hubs-drop-old-finals](moved-hubs-drop-old-finals.md): moving a hub lost finals of windows that were older than the retention.
- [no-room-makes-wrong-finals](no-room-makes-wrong-finals.md): a leader that was short of heap and disk gave wrong finals.
- [old-hub-misses-change](old-hub-misses-change.md): a hub on a lost disk made finals under an old fleet.
- [old-reboot-holds-finals](old-reboot-holds-finals.md): an emptied hub waited for a check that was long done.
- [old-windows-stuck](old-windows-stuck.md): old windows were never opened while a site was away.
- [one-backup-two-empty](one-backup-two-empty.md): a restore of one folder was not noticed.
- [put-after-delete](put-after-delete.md): an acknowledged query vanished.
- [question-is-410](question-is-410.md): a one-time question was 410, although the sites had the records.
- [rebooted-hubs-wait](rebooted-hubs-wait.md): why no answer is final after both hubs reboot, until every site has been heard.
- [refused-write-off-stays-noted](refused-write-off-stays-noted.md): a write-off took effect after a reply that nothing had changed.
- [replay-fills-heap](replay-fills-heap.md): a node ran out of memory while it replayed its log.
- [restored-site-books-behind-final](restored-site-books-behind-final.md): a restored site books records into windows that are final.
- [restored-site-regresses](restored-site-regresses.md): an answer fell to the other hub's final, without the mark.
- [resumed-hub-agrees](resumed-hub-agrees.md): a hub's old process could agree to a change before it was found out.
- [running-hub-removed](running-hub-removed.md): a running hub was removed, with no partition.
- [second-dialed-hub](second-dialed-hub.md): two processes took part as the hub that is dialed.
- [slow-hub-disk](slow-hub-disk.md): a hub with a slow disk made the other hub late.
- [slow-hub-stays-healthy](slow-hub-stays-healthy.md): a hub on a slow disk fell behind, and was still healthy.
- [slow-way-to-one-hub](slow-way-to-one-hub.md): a slow way to the home hub made the other hub late.
- [snapshot-finals-differ](snapshot-finals-differ.md): a site that went back to snapshots made the hubs' finals differ.
- [stale-site-not-named](stale-site-not-named.md): a stale answer named no site as missing.
- [stalled-hub-looks-alive](stalled-hub-looks-alive.md): a hub with a stalled disk looked alive.
- [stream-from-long-ago](stream-from-long-ago.md): a stream from long ago took hours to reach the present.
- [suspended-hub-hides-missing](suspended-hub-hides-missing.md): a hub whose machine was suspended did not know that it had been away.
- [two-backups-miss-change](two-backups-miss-change.md): two hubs on backups proved an old fleet to each other.
- [unproved-entry-stops-news](unproved-entry-stops-news.md): an unproved entry in a large catalog kept new queries from its site.
- [unsuspected-lost-final](unsuspected-lost-final.md): five ways in which a final that only a lost hub had was still made again.
- [upgrade-remakes-finals](upgrade-remakes-finals.md): a longer retention, set during an upgrade, made deleted finals again.
- [written-off-says-send-again](written-off-says-send-again.md): a written-off site gave contrary advice.
- [written-off-site-returns-query](written-off-site-returns-query.md): a written-off site brought back a query that had been called unknown.
- [wrong-answers-at-hubs](wrong-answers-at-hubs.md): four wrong answers that had passed for limits.
- [emptied-hub-revives-alerts](emptied-hub-revives-alerts.md): a hub on an emptied disk revived resolved alerts.
- [exact-answer-degrades](exact-answer-degrades.md): an exact answer became degraded at equal coverage.
- [renewed-chain-lacks-late](renewed-chain-lacks-late.md): open answers lacked their late counts after a chain was renewed.
- [answers-that-fell-at-one-hub](answers-that-fell-at-one-hub.md): two open answers that fell at one hub.
- [causes-of-failing-seeds](causes-of-failing-seeds.md): the failing seeds, sorted by cause.
- [refusal-during-a-vote](refusal-during-a-vote.md): an edit was called refused, and took effect later.
- [added-site-misses-write-off](added-site-misses-write-off.md): an added site never heard of its write-off.
- [confirmed-edit-is-undone](confirmed-edit-is-undone.md): a confirmed `apply site` was undone by an earlier one.
- [delete-by-name](delete-by-name.md): a DELETE by name hit another query.
- [denied-query-returns](denied-query-returns.md): a query came back after its DELETE had got 404.
- [finals-that-can-differ](finals-that-can-differ.md): the known cases in which finals can differ, once more.
- [first-queries-hang-hub](first-queries-hang-hub.md): a hub's first queries could hang it for good.
- [lookup-change-is-undone](lookup-change-is-undone.md): an absent site undid an acknowledged change of a lookup.
- [lookup-cleared-under-query](lookup-cleared-under-query.md): the hubs cleared away a lookup's version that a query needed.
- [old-disk-changes-final](old-disk-changes-final.md): a hub on its old folder changed a final.
- [query-takes-replaced-lookup](query-takes-replaced-lookup.md): a new query took a lookup that had been replaced.
- [question-lacks-every-site](question-lacks-every-site.md): a question with a short timeout lacked every site.
- [readded-hub-discards-only-copy](readded-hub-discards-only-copy.md): a hub that was added again discarded the only copy of a final.
- [readded-hub-reopens-finals](readded-hub-reopens-finals.md): a hub that was added again gave open answers for finals.
- [retired-while-cut-off](retired-while-cut-off.md): a site that was retired while cut off went on confirming records.
- [stale-apply-undoes-region](stale-apply-undoes-region.md): an outdated file undid a change of region.
- [stale-schema-erases-roll-up](stale-schema-erases-roll-up.md): an outdated file erased a dimension from the roll-up.
- [unlisted-site-gives-receipts](unlisted-site-gives-receipts.md): a site that the fleet lacked confirmed records.
- [hub-removal-waits-for-good](hub-removal-waits-for-good.md): a hub's removal and a write-off waited for each other.
- [snapshot-books-behind-final](snapshot-books-behind-final.md): after disk snapshots, a site booked records behind a final.

**Bugs under floods and costly requests**
- [cold-compilers](cold-compilers.md): what a cold node compiles.
- [costly-compile](costly-compile.md): one legal query froze both hubs.
- [costly-queries-together](costly-queries-together.md): many costly queries together could starve the sites.
- [coverage-waits-for-tails](coverage-waits-for-tails.md): a flooded window's last records waited for minutes behind older tails.
- [failed-spill-regresses](failed-spill-regresses.md): a failure in one window made its answer regress, or cost the whole store.
- [failing-query-not-suspended](failing-query-not-suspended.md): a query whose evaluation failed was never suspended.
- [first-minute](first-minute.md): a node's first minute is late (open).
- [flood-delays-refreshes](flood-delays-refreshes.md): a flood at a leader that is short of CPU made every query late.
- [flood-finals-late](flood-finals-late.md): a flood at every site left windows open for over seven minutes.
- [flood-names-block-acknowledgements](flood-names-block-acknowledgements.md): a low threshold's orders kept a flooded site from hearing its hub.
- [flood-widens-top-list](flood-widens-top-list.md): a flood on thin links made top lists wide (partly mended).
- [hub-damage-while-running](hub-damage-while-running.md): one flipped bit made an answer 500 for good.
- [hub-memory-percentile](hub-memory-percentile.md): percentiles over a flood's keys.
- [hub-memory](hub-memory.md): a flood put both hubs in a crash loop.
- [refreshes-wait-at-slow-hub](refreshes-wait-at-slow-hub.md): a site's refreshes wait at a slow hub behind its flood's tail (open).
- [percentile-holds-up-leader](percentile-holds-up-leader.md): a percentile by a flood's keys held up a leader's other queries.
- [after-waits-for-window](after-waits-for-window.md): `after` is 503 for over 15 s if a large window must cross again (open).
- [deposed-leader-looks-fresh](deposed-leader-looks-fresh.md): a deposed leader's reports passed for current.
- [large-sheet-not-copied](large-sheet-not-copied.md): `after` waited for the sites if a sheet was over 32 MB.
- [long-flood-test](long-flood-test.md): why the long case of `FloodedLinksTest` is not in every build.
- [long-paths-copy](long-paths-copy.md): a final answer with long rows was never copied.
- [long-paths-final](long-paths-final.md): long paths killed both hubs when their window was sealed.
- [long-paths-readers](long-paths-readers.md): eleven slow readers of long rows stopped a hub.
- [long-stop-kills-leader](long-stop-kills-leader.md): a site that was off for three days ran its leader out of memory.
- [many-views-fill-heap](many-views-fill-heap.md): many queries with many groups filled a site's heap.
- [panes-keep-disk-full](panes-keep-disk-full.md): panes kept a site's disks full for good.
- [refresh-ignored](refresh-ignored.md): a sliding query was refreshed every 5 s, whatever it asked for.
- [site-metrics-wait](site-metrics-wait.md): a site's metrics waited for its busiest threads.
- [sliding-flood-kills-hubs](sliding-flood-kills-hubs.md): a sliding window multiplied a small flood.
- [sliding-spill-stops-site](sliding-spill-stops-site.md): one sliding query filled a site's disks and killed its leaders.
- [small-disk-never-final](small-disk-never-final.md): after a flood, a site on small disks made no finals of its sliding queries.
- [small-frames-wait](small-frames-wait.md): small frames, acknowledgements and answers waited at a busy hub.
- [spill-is-not-freed](spill-is-not-freed.md): deleting a query did not free its spill.
- [spill-pauses-hubs](spill-pauses-hubs.md): a flood filled both hubs' disks with spill.
- [status-waits-for-turn](status-waits-for-turn.md): health, metrics and status waited for the hub's thread.
- [stranger-fills-log](stranger-fills-log.md): a stranger could fill a hub's log.
- [linear-status](linear-status.md): an idle hub froze on its own status.
- [new-leader-in-flood](new-leader-in-flood.md): answers were late when a leader died just after a flooded window.
- [watch-overflows](watch-overflows.md): a flooded listing stayed wide, and was held until it was 13.5 s stale.
- [fresh-in-a-flood](fresh-in-a-flood.md): why flooded answers were over 12 s stale.
- [flat-flood](flat-flood.md): a flood alone made small queries stale.
- [route-stalls-each-minute](route-stalls-each-minute.md): a half-broken route stalled a site each minute.

**Bugs in SQL, lookups and the PostgreSQL port**
- [answers-table-hides-missing-site](answers-table-hides-missing-site.md): `answers.NAME` hid what its windows lacked.
- [array-parameter-changes-meaning](array-parameter-changes-meaning.md): an array lost its cast, and an empty one dropped nulls.
- [failing-constant-is-null](failing-constant-is-null.md): two regressions from the guard around `try`.
- [fraction-parameter-is-rounded](fraction-parameter-is-rounded.md): a fraction in a parameter was rounded.
- [lookup-drops-leading-space](lookup-drops-leading-space.md): a lookup lost the space at the start of a line.
- [numeric-parameter-overflows](numeric-parameter-overflows.md): a numeric parameter overflowed.
- [other-refresh-blurs-query](other-refresh-blurs-query.md): another query's `refresh` made open answers inexact.
- [parameters-differ-from-postgres](parameters-differ-from-postgres.md): more parameters that meant something else than in PostgreSQL.
- [pause-suspends-outer-sql](pause-suspends-outer-sql.md): a paused hub took its outer SQL for too costly.
- [prepared-fails-at-fifth-run](prepared-fails-at-fifth-run.md): a prepared statement failed or lost digits at its fifth run.
- [rewrites-of-other-forms](rewrites-of-other-forms.md): rewrites that took one form of SQL for another.
- [roll-up-counts-values](roll-up-counts-values.md): `count(bytes)` was 410 once the records had expired.
- [roll-up-refuses-case](roll-up-refuses-case.md): the roll-up refused a sum of CASE.
- [stand-in-taken-for-answer](stand-in-taken-for-answer.md): a stand-in was taken for an answer.
- [write-off-mixes-reads](write-off-mixes-reads.md): a write-off between the finals of two parts.
- [try-misses-repeated-expression](try-misses-repeated-expression.md): one bad record left every site out of an answer.

**Bugs in alerts**
- [ended-incident-pages-again](ended-incident-pages-again.md): an incident that was over paged again.
- [for-outlasts-clean-windows](for-outlasts-clean-windows.md): a rule paged for good, though no final had its row.
- [hubs-apart-end-live-page](hubs-apart-end-live-page.md): hubs that were apart ended a live page.
- [late-windows-restart-for](late-windows-restart-for.md): an incident never paged if its site was cut off.
- [refused-end-is-never-sent-again](refused-end-is-never-sent-again.md): an end that got a 400 was never sent again.
- [returning-hub-ends-live-page](returning-hub-ends-live-page.md): a returning hub ended a live page.
- [rule-added-in-outage](rule-added-in-outage.md): a rule with two reads never fired if it was added while a site was down.
- [rule-merges-its-groups](rule-merges-its-groups.md): keys were told by their names.
- [rule-true-of-no-records](rule-true-of-no-records.md): a rule fired at the start of each window.
- [sliding-rules](sliding-rules.md): two slips with sliding rules.
- [finals-before-rules-start](finals-before-rules-start.md): a rule never saw the first finals after a hub's start.

**Bugs in the Kafka consumer**
- [kafka-backlog-fills-heap](kafka-backlog-fills-heap.md): a compressed backlog filled a member's heap.
- [kafka-clock-step](kafka-clock-step.md): a member's clock that was set right moved its lease.
- [kafka-deposed-leader](kafka-deposed-leader.md): a replaced Kafka leader moved the lease.
- [kafka-group-deleted](kafka-group-deleted.md): a deleted group lost a quiet partition's records, and rejected ones.
- [kafka-headers-too-long](kafka-headers-too-long.md): long headers would have stopped a Kafka member for good.
- [kafka-move-leaves-leases](kafka-move-leaves-leases.md): a move to another site left leases behind.
- [kafka-new-format-loses-rejected](kafka-new-format-loses-rejected.md): a rolling restart with a new format lost rejected records.
- [kafka-no-lease-after-once](kafka-no-lease-after-once.md): a member had no lease after a run with `--once`.
- [kafka-open-transaction](kafka-open-transaction.md): an open transaction made finals wrong, and `--once` ended early.
- [kafka-rejected-lose-fields](kafka-rejected-lose-fields.md): rejected records lost their `#Fields` line.
- [kafka-rejected-times-move-lease](kafka-rejected-times-move-lease.md): one server's clock moved a partition's lease.
- [kafka-rejected-topic-stops-all](kafka-rejected-topic-stops-all.md): a bad record that could not be kept stopped the reading.
- [kafka-restart-forgets-fields](kafka-restart-forgets-fields.md): a restart forgot a partition's `#Fields` line.
- [kafka-reused-offsets-skipped](kafka-reused-offsets-skipped.md): offsets that Kafka gave out again were skipped.
- [kafka-topic-made-anew](kafka-topic-made-anew.md): a topic that was made anew lost its first records.
- [kafka-upgrade-strands-partition](kafka-upgrade-strands-partition.md): after an upgrade, neither release would finish a batch.

**Bugs of security**
- [false-claims](false-claims.md): one site could move a hub's time.
- [false-reports](false-reports.md): one site's false reports stopped hubs, and kept other sites out of windows.
- [forged-fleet-stops-site](forged-fleet-stops-site.md): a forged fleet in a site's log stopped that site for good.
- [frame-fills-heap](frame-fills-heap.md): a frame within the limits could exhaust a hub's heap.
- [request-leads](request-leads.md): five small ways to burden a node over HTTP.
- [site-fills-hub](site-fills-hub.md): one site could fill a hub's heap and disk.
- [stolen-site-key](stolen-site-key.md): one site node's key could destroy the cluster.
- [thief-fills-small-disk](thief-fills-small-disk.md): a stolen site key could fill a hub's small disk.
- [cursor-of-another-token](cursor-of-another-token.md): a customer could read through an operator's cursor.
- [customer-cannot-page](customer-cannot-page.md): a token with a condition got no second page.
- [deep-sql-overflows-stack](deep-sql-overflows-stack.md): deep SQL overflowed a site node's stack.
- [init-forgets-revocations](init-forgets-revocations.md): `init` forgot the revocations.
- [nested-nullif-stops-node](nested-nullif-stops-node.md): one question with nested `nullif` stopped a node.
- [one-token-takes-exports](one-token-takes-exports.md): one token took all of a site's exports.
- [one-token-takes-postgres-port](one-token-takes-postgres-port.md): one token took every PostgreSQL session, and kept them when it was revoked.
- [question-counts-twice](question-counts-twice.md): a question counted twice against its quota.
- [revoked-token-keeps-exporting](revoked-token-keeps-exporting.md): a revoked token went on reading its export.
- [slow-queries-hold-up-pages](slow-queries-hold-up-pages.md): one customer's slow standing queries made pages late.
- [slow-questions-keep-others-out](slow-questions-keep-others-out.md): one customer's slow questions kept the operator out.
- [stale-file-retires-authority](stale-file-retires-authority.md): replacing the authority locked out a site that the file lacked.
- [large-statements-fill-heap](large-statements-fill-heap.md): large statements, sent together, stopped a hub.

**Bugs in clients, a site's own answers and tests**
- [aged-cluster-race](aged-cluster-race.md): the test of an old cluster failed now and then.
- [apply-stops-halfway](apply-stops-halfway.md): `query apply` added some files before it refused another.
- [cli-changes-values](cli-changes-values.md): the command line changed exact values.
- [cursor-at-another-window](cursor-at-another-window.md): a cursor gave its own rows at another window's address.
- [cut-export-looks-whole](cut-export-looks-whole.md): a broken export looked whole.
- [export-hides-marks](export-hides-marks.md): an export and a scrape dropped an answer's marks.
- [page-with-body-is-cut](page-with-body-is-cut.md): a later page of a one-time question had its connection cut.
- [replace-loses-query](replace-loses-query.md): `apply --replace` could delete a query and add none.
- [replaced-query](replaced-query.md): readers went on with another query that had taken the name.
- [scrape-counts-twice](scrape-counts-twice.md): the example scrape job counted everything twice.
- [scrape-ignores-id](scrape-ignores-id.md): a scrape ignored `id=`.
- [scrape-lacks-high](scrape-lacks-high.md): a scrape lacked a bound.
- [site-final-by-old-region](site-final-by-old-region.md): a site's own final changed with its region.
- [site-option-ignored](site-option-ignored.md): `--site` was ignored when a URL was set.
- [site-sql-hides-loss](site-sql-hides-loss.md): a site's own answer hid an accepted loss.
- [stream-shows-earlier-windows](stream-shows-earlier-windows.md): a resumed stream showed an open revision after the final.
- [watch-skips-finals](watch-skips-finals.md): `query watch` skipped finals when it changed hub.
- [watch-stops-at-gone-window](watch-stops-at-gone-window.md): `query watch` and `export` stopped at a window that was gone.
- [console-drops-filters](console-drops-filters.md): an alert's records were shown without its filters.
- [console-loses-choices](console-loses-choices.md): the console lost what was typed or chosen.
- [console-misstates-span](console-misstates-span.md): the console gave two questions the wrong span.
- [console-shows-part-as-whole](console-shows-part-as-whole.md): the console showed a part of an answer as the whole.
- [folder-walk-meets-draft](folder-walk-meets-draft.md): a test failed when a draft was renamed.
- [parquet-archive-stops-at-quiet-minute](parquet-archive-stops-at-quiet-minute.md): a repeated Parquet export stopped for good at a quiet minute.
- [search-misses-round-number](search-misses-round-number.md): a search missed a whole number that was a double.
- [compiler-crash](compiler-crash.md): the tests' JVM crashed now and then.
- [answer-by-region-falls](answer-by-region-falls.md): an open answer by region fell after a hub had lost its disk.
- [aside-node-keeps-expired-totals](aside-node-keeps-expired-totals.md): a node with a full disk kept expired totals, and never returned.
- [damaged-spill-changes-final](damaged-spill-changes-final.md): one flipped bit in the spill changed a final.
- [full-disk-stops-hub](full-disk-stops-hub.md): a hub that was out of heap and disk stopped.
- [kafka-old-group-deleted](kafka-old-group-deleted.md): a deleted Kafka group of 0.2.0 lost records.
- [kafka-record-of-many-lines](kafka-record-of-many-lines.md): a Kafka record of five lines counted as one request.
- [kafka-rejected-topic-compacted](kafka-rejected-topic-compacted.md): compaction emptied the rejected topic.
- [kafka-thinned-batch](kafka-thinned-batch.md): Kafka removed records of a batch that was under way.
- [kafka-wrong-clock-in-backlog](kafka-wrong-clock-in-backlog.md): a wrong clock moved totals in a long Kafka backlog.
- [leads-of-the-connectors](leads-of-the-connectors.md): what became of the leads about the connectors and the console.
- [link-with-months-loses-file](link-with-months-loses-file.md): a link to files with the names of months lost one.
- [otlp-counts-server-messages](otlp-counts-server-messages.md): a failed request counted twice through OTLP.
- [otlp-line-loses-resource](otlp-line-loses-resource.md): a line that OTLP carried lost its resource's fields.
- [package-lacks-kerberos](package-lacks-kerberos.md): the package could not log in to Kafka with Kerberos.
- [packaged-site-dies](packaged-site-dies.md): a packaged site stopped at its first query that needs DuckDB.
- [reads-after-a-write-off](reads-after-a-write-off.md): two stale reads just after a write-off.
- [refusals-that-were-tried](refusals-that-were-tried.md): refusals that would keep finals equal, and what they broke.
- [site-forgets-fields](site-forgets-fields.md): a posted batch without its `#Fields` line was misread.
- [stored-lines-miss-header](stored-lines-miss-header.md): stored lines missed their `#Fields` line.
- [tabs-empty-last-field](tabs-empty-last-field.md): a line whose last field was empty was rejected.
- [two-shippers-start-together](two-shippers-start-together.md): two shippers that started together both sent a log.
- [write-off-gives-up-too-much](write-off-gives-up-too-much.md): a write-off made windows 410 that could have had no final.
- [advice-about-certificates](advice-about-certificates.md): two messages about certificates gave bad advice.
- [cli-expands-at-sign](cli-expands-at-sign.md): an argument with an at sign was replaced by a file.
- [cli-hides-added-column](cli-hides-added-column.md): the command line did not say that a column was added later.
- [console-needs-current-lookup](console-needs-current-lookup.md): the console read a standing query with today's lookup.
- [console-shows-no-whole-window](console-shows-no-whole-window.md): the console showed no whole window of a query with many slides.
- [cut-off-site-expires-needed](cut-off-site-expires-needed.md): a site that heard no hub expired records that a query needed.
- [equal-rows-one-alert](equal-rows-one-alert.md): rows with equal labels made one alert.
- [filter-windows-lost-at-upgrade](filter-windows-lost-at-upgrade.md): open windows with a FILTER were 503 after the upgrade from 0.1.0.
- [format-file-drops-column](format-file-drops-column.md): a slip in a format file made a column null in every record.
- [hub-behind-revives-page](hub-behind-revives-page.md): a hub that was behind revived a page.
- [limits-without-shares](limits-without-shares.md): five limits had no share for each token.
- [merging-holds-up-reports](merging-holds-up-reports.md): merging small groups held up every report of a site.
- [old-format-snapshot-books-behind-final](old-format-snapshot-books-behind-final.md): a snapshot from before the release was confirmed booked records behind a final.
- [optional-columns-admit-any-line](optional-columns-admit-any-line.md): optional columns let any line with a time count as a request.
- [orders-that-were-lost](orders-that-were-lost.md): orders of joins, rows and texts that were lost.
- [panes-take-the-reserve](panes-take-the-reserve.md): retained totals could take a disk's last byte.
- [percentile-rule-slows-reports](percentile-rule-slows-reports.md): a percentile rule made a flooded site's reports late.
- [port-casts-and-rows](port-casts-and-rows.md): casts at the PostgreSQL port rounded, and rows of parameters were refused.
- [power-cut-rejects-late-lines](power-cut-rejects-late-lines.md): after a plain power cut, a site rejected late lines for good.
- [record-column-in-subquery-from](record-column-in-subquery-from.md): a record's column in a subquery's FROM clause was not bound.
- [region-beside-applied-until](region-beside-applied-until.md): a hub's restart does not go back to a region beside an applied `until`.
- [reports-wait-for-loads](reports-wait-for-loads.md): a new leader's reports waited for a flood's windows to load.
- [rules-that-waited](rules-that-waited.md): more rules that paged late.
- [scaled-group-is-no-label](scaled-group-is-no-label.md): a group that was scaled was no group column.
- [skip-pattern-misses-non-ascii](skip-pattern-misses-non-ascii.md): a pattern with a letter beyond ASCII never matched.
- [slow-refresh-cut-way-up](slow-refresh-cut-way-up.md): a slowly refreshed query was late when its site could no longer send.
- [time-limit-runs](time-limit-runs.md): runs against the time limits.
- [token-file-with-bom](token-file-with-bom.md): a token's file with a byte order mark put the token into a stack trace.
- [unreadable-segment-stalls-repair](unreadable-segment-stalls-repair.md): a record file that could not be read was never repaired.
- [accepted-loss-gives-up-new-windows](accepted-loss-gives-up-new-windows.md): accepting a loss made windows 410 that began after the restore.
- [emptied-row-silences-rule](emptied-row-silences-rule.md): an emptied row of a lookup silenced a rule.
- [names-with-two-meanings](names-with-two-meanings.md): a name with two meanings got the wrong one.
- [nginx-logs-after-closing](nginx-logs-after-closing.md): a test of the shipper failed by one line.
- [old-since-is-not-held](old-since-is-not-held.md): unread windows of an early `since` expired at the sites.
- [passed-over-hub-starves](passed-over-hub-starves.md): a hub that was passed over got no frames for a minute.
- [poller-waits-in-next-hold](poller-waits-in-next-hold.md): a polling client waited in the hold that followed a long one.
- [click-meets-moved-button](click-meets-moved-button.md): a test of the console clicked beside a button.
- [cursor-shares-race](cursor-shares-race.md): a read got 500 when two threads wrote cursors at once.
- [export-values-at-the-edge](export-values-at-the-edge.md): two values that an export mishandled.
- [qualified-cast-finds-no-table](qualified-cast-finds-no-table.md): a cast to `pg_catalog.numeric` found no table.
- [click-meets-replaced-heading](click-meets-replaced-heading.md): a test of the console never got its click through.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes for 0.3.0 cost in a steady state.
- [cuts-compared-without-spaces](cuts-compared-without-spaces.md): two cuts were taken for equal although their texts differed.
- [half-renewal-hides-expiry](half-renewal-hides-expiry.md): the warning of a certificate's end overlooked the one for HTTPS.
- [kafka-deleted-fields](kafka-deleted-fields.md): records were read by an old header after Kafka had deleted the new one.
- [lambda-parameter-or-column](lambda-parameter-or-column.md): a lambda's parameter was taken for a column, and the reverse.
- [last-shares-for-tokens](last-shares-for-tokens.md): three limits had no share for each token.
- [link-targets-by-time](link-targets-by-time.md): a link's missed targets are told by time, and names only confirm.
- [passing-trouble-exits-2](passing-trouble-exits-2.md): a node stayed down after passing trouble.
- [quoted-empty-row](quoted-empty-row.md): a quoted empty row of a lookup silenced a rule.
- [syslog-ng-drops-dashes](syslog-ng-drops-dashes.md): the manual's syslog-ng destination dropped requests without bytes.
- [accepted-loss-spent-in-vain](accepted-loss-spent-in-vain.md): `accept-data-loss` did not free a site with a truncated file.
- [copied-final-stays-gone](copied-final-stays-gone.md): a window stayed 410 although its final had been copied.
- [hidden-hub-revives-query](hidden-hub-revives-query.md): a hub that was added again brought back a query after its 404.
- [otlp-exponent-drops-batch](otlp-exponent-drops-batch.md): an integer with an exponent cost a whole OTLP request.
- [refused-site-hides-loss](refused-site-hides-loss.md): a refused site's own answers hid its loss.
- [site-leads-settled](site-leads-settled.md): four leads at the sites.
- [stream-skips-withheld-final](stream-skips-withheld-final.md): a stream skipped a final that had been withheld for a moment.
- [unreadable-newest-segment](unreadable-newest-segment.md): a node could not start on an unreadable head of its newest record file.
- [extreme-of-no-records](extreme-of-no-records.md): a `min` or `max` over no records could not be read from the roll-up.
- [finals-that-no-hub-judged](finals-that-no-hub-judged.md): incidents that no hub paged for.
