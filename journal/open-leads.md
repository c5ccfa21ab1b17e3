# Leads that nobody has settled

Independent tests saw each of these once, or read it in the code. None has a script with a control.

| part | lead |
| --- | --- |
| sites | On saturated cores, a flood's sealed windows went 32 to 54 s without a revision, and one lacked its final after 115 s. [Deferred merging](merging-holds-up-reports.md) may have brought that |
| sites | A new node with 256 MB was once not healthy within 120 s. A shipper with `--once` once did not end after a short pause of its site |
| hubs | A stream with outer SQL lacked three finals for over 15 s, under overload. Four reads were answered after a 410 at the same hub, with right rows. A copy from the other hub or an emptied disk would rightly do that, but the run was not kept |
| SQL | A sound query of 0.2.0 can be suspended, such as `row_number() OVER ()` over a sorted subquery |
| SQL | DISTINCT ON with an ORDER BY of its own breaks ties by all columns, as the manual says. DuckDB keeps a subquery's order there |
| tests | `RegionDoubtTracker` goes partly by the hub's own word, and excuses `missing` during a vote that never ends |
| hubs | After a restore that lost only the last seals, in a cluster without queries, one hub refused the site while the other followed it. `accept-loss` at the second said that it had seen no loss |
| sites | After a one-way cut and a power cut of both hubs, on starved cores, a site sent about 30 kB a minute for two minutes, with 1 MB of backlog and a free link. A lighter run did not show it |
| hubs | On starved cores, a hub stayed 503 for over 120 s in three runs, twice while it copied finals |
| sites | If each node's copy of a record file is damaged at another place, the site needs `accept-data-loss`. The repair copies only whole files |
| sites | A revoked leader without the new `ca.pem` once said 200 at `/health` for 55 s. Three more tries did not repeat it |
| hubs | `skycube status` advises `accept-loss` for a written-off site that returns on a backup |
| port | `::pg_catalog.time` and `::"pg_catalog"."numeric"` give errors that do not name the cause |
| console | The console cannot filter by a value with a NUL |

**Fixes that no independent test has tried to break:** [finals-that-no-hub-judged](finals-that-no-hub-judged.md), [extreme-of-no-records](extreme-of-no-records.md), [cursor-shares-race](cursor-shares-race.md), [export-values-at-the-edge](export-values-at-the-edge.md), casts to `pg_catalog`,
[emptied-hub-revives-loss](emptied-hub-revives-loss.md), [route-stalls-each-minute](route-stalls-each-minute.md),
[query-takes-replaced-lookup](query-takes-replaced-lookup.md), [question-lacks-every-site](question-lacks-every-site.md), [finals-before-rules-start](finals-before-rules-start.md),
[passed-over-hub-starves](passed-over-hub-starves.md), [names-with-two-meanings](names-with-two-meanings.md), [emptied-row-silences-rule](emptied-row-silences-rule.md),
[filter-windows-lost-at-upgrade](filter-windows-lost-at-upgrade.md), [slow-refresh-cut-way-up](slow-refresh-cut-way-up.md), [poller-waits-in-next-hold](poller-waits-in-next-hold.md),
[unreadable-segment-stalls-repair](unreadable-segment-stalls-repair.md), [package-lacks-kerberos](package-lacks-kerberos.md),
and the newest changes to [thinned-out batches](kafka-thinned-batch.md), [a link's files](link-with-months-loses-file.md), [patterns](skip-pattern-misses-non-ascii.md) and long IN lists. Many fixes to the fleet were only read.

**What has had no hunt since ace37b75:** real collectors of OpenTelemetry, the systemd units, floods and thin links amid an upgrade, and kills amid a hub's compaction.

