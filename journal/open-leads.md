# Leads that nobody has settled

Independent tests saw each of these once, or read it in the code. None has a script with a control.

| part | lead |
| --- | --- |
| sites | Nothing is sealed while the disks are full, so the records of the last unsealed minute may never expire. It matters only if they fill the disks |
| sites | Nodes log "this cube has nothing to work out" for queries with expressions, probably from `ReportWarmUp` |
| hubs | The status has no warning while a site puts off its backlog for an absent hub |
| sites | On saturated cores, a flood's sealed windows went 32 to 54 s without a revision, and one lacked its final after 115 s. [Deferred merging](merging-holds-up-reports.md) may have brought that |
| sites | A new node with 256 MB was once not healthy within 120 s. A shipper with `--once` once did not end after a short pause of its site |
| sites | After a restore from a backup that was older than the last reboot, the nodes served, although the runbook says that they do not |
| hubs | A stream with outer SQL lacked three finals for over 15 s, under overload. Four windows were answered again after a 410 |
| SQL | A question on the roll-up with `count(DISTINCT status)` and a FILTER on `ts` once got 410 |
| SQL | A sound query of 0.2.0 can be suspended, such as `row_number() OVER ()` over a sorted subquery |
| SQL | DISTINCT ON with an ORDER BY of its own breaks ties by all columns, as the manual says. DuckDB keeps a subquery's order there |
| tokens | By the code, a site's one lane for listings and its 32 standing expressions have no shares. A cursor into an answer that tokens without a condition both read counts against the first, even while only the other renews it |
| console | The console cannot filter by a value with a NUL |

**Fixes that no independent test has tried to break:** [emptied-hub-revives-loss](emptied-hub-revives-loss.md), [route-stalls-each-minute](route-stalls-each-minute.md),
[query-takes-replaced-lookup](query-takes-replaced-lookup.md), [question-lacks-every-site](question-lacks-every-site.md), [finals-before-rules-start](finals-before-rules-start.md),
[passed-over-hub-starves](passed-over-hub-starves.md), [names-with-two-meanings](names-with-two-meanings.md), [emptied-row-silences-rule](emptied-row-silences-rule.md),
[filter-windows-lost-at-upgrade](filter-windows-lost-at-upgrade.md), [slow-refresh-cut-way-up](slow-refresh-cut-way-up.md), [poller-waits-in-next-hold](poller-waits-in-next-hold.md),
[unreadable-segment-stalls-repair](unreadable-segment-stalls-repair.md), [package-lacks-kerberos](package-lacks-kerberos.md),
and the newest changes to [thinned-out batches](kafka-thinned-batch.md), [a link's files](link-with-months-loses-file.md), [patterns](skip-pattern-misses-non-ascii.md) and long IN lists. Many fixes to the fleet were only read.

**What has had no hunt since ace37b75:** real collectors of OpenTelemetry, Kafka over TLS, the systemd units, floods and thin links amid an upgrade, half-copied backups, and kills amid a hub's compaction.
