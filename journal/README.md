# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. Figures
date from when the decision was made, mostly on a shared and busy machine; the results are in the [README](../README.md).
"The referee" is an outside harness that judged the system through its public interface. It is not in this repository.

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

**A site's cube**
- [aggregation](aggregation.md): totalling 400 views in the time of a few.
- [like](like.md): LIKE in linear time, and a bound on the work of one query's conditions.
- [panes](panes.md): what a sealed slice leaves on disk, and when records are scanned again instead.
- [followers](followers.md): why followers copy the leader's panes, rather than aggregate or replay.
- [standing-roll-up](standing-roll-up.md): the view that outlives the records, and what it costs.
- [roll-up-copies](roll-up-copies.md): copying the roll-up, retention in the log, and three faults after expiry.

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
