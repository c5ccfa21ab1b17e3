# Four leads at the sites

Area: ingest and the site's log.

Independent tests had seen each once, or read it in the code.

| lead | finding |
| --- | --- |
| Nodes log "this cube has nothing to work out" | A bug that touched no answer. `ReportWarmUp` has a cube of its own, without DuckDB, and was given views with expressions. It now leaves them out. Test: `RehearsalTest` |
| Nodes served on a backup from before the last reboot | The runbook was wrong. A node's hint fits only a folder that the same process has stamped. On an older one the nodes start as on copies, put off old records, and the hubs refuse the site |
| Unsealed records never expire while the disks are full | That is as it must be. No final has counted them, so expiry would lose them, and a seal would make the producers' backlogs late. The runbook now says that only room helps |
| The status has no warning while a site puts off its backlog | It had one, from `finals_held_after`, which spoke only of finals. It now names the 503 too |
