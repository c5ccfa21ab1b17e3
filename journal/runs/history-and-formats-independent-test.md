# An independent test of history, log formats and the catalog's quorum

Area: tests and the lab.

The tester wrote none of this code, and went by the contract and the manual. All runs used real processes of 8978509e, on four cores of an overloaded machine. The nodes' clocks were moved together to pass hours and days.

## What was wrong

Both faults gave a wrong answer, in rare SQL, and have one cause: in `s.a.domain`, only the last two names were looked at. If `a` was also a table's alias, the struct's field was taken for that table's column.

| where | effect | since | test that fails without the fix |
| --- | --- | --- | --- |
| the filter on `answers.NAME` | a count of 0 for 13,207 | this release for group columns, earlier for times | `TableTimesTest` |
| a query over records | it grouped and filtered by the column | earlier | `AgainstDuckDbTest`, in `queries.sql` |

## History

**Release 0.3 was the oracle.** It made the finals of 20 queries over 64,000 records, across the end of an hour. They had nulls, NULs, texts beyond the basic plane, sums beyond 64 bits, NaN, decimals, lists, percentiles,
roll-ups, sliding windows, outer SQL and empty windows. It then gave 240 replies: 120 windows, and 120 questions on `answers.NAME` with filters on times and group columns, joins and subqueries. Each state below had to give
the same rows in the same order, and the same headings. All did, but for the first fault above.

| promise | state |
| --- | --- |
| What a release has stored opens whole | upgraded and not confirmed |
| A crash loses no final | three power cuts on ext4 and a `kill -9` at one hub, amid the migration: its store then held 3, 4, 7 and 7 of 28 lists of archives. The other hub was killed once, just after the confirmation |
| Archived finals read as before | one hour archived, at each hub; then both hours |
| An emptied hub regains its answers | emptied while a site was down, and read with the other hub killed |
| Damage gives no wrong answer | 39 bits flipped under a running hub. It stopped at the first read, set its store aside, and regained all |

| promise | check | result |
| --- | --- | --- |
| A cursor continues its revision | read again and again while its window was archived | the same page |
| A stream skips no final | from the first window, of a plain, an outer and a sliding query | the same answers |
| A filter only saves work | 21 further constants (collations, enums, `now()`, infinity), each against the same test in `coalesce` | the same counts, or both refused |
| A customer sees only its own | another's table in four spellings, the scan function by its name, the catalog's tables, files | 404 or 400. Its own total equals the operator's for that domain |
| Drains and write-offs stay named | three sites, one drained and then written off; 81 replies at each hub before and after archiving | finals are the same. Two open windows lost `degraded_by: time` at a restart |
| A name that is used again shows nothing old | two archived queries deleted and added again with `since`, one with other outer SQL; then an earlier write-off | the table equals the windows, at both hubs |
| `keep` overrides the retention, of 2 days here | seven queries with `1d`, `5d`, `400d` or none, three of them of one plan, and two with outer SQL. Read at both hubs after 28, 54, 78 and 150 hours; each hub was emptied once, and two of the three were deleted | each is unchanged until its time, and then 410, as a window and as a table |
| A large scan is right | 3.5 million rows with nulls and odd texts, as one question and as two smaller ones, before and after their hour had passed | the same count and sum of hashes |

Not tried: faults under a steady load of records; the PostgreSQL port.

Three things surprised, and give no wrong answer. `keep: 400d` is repeated as `9600h`. An answer from `answers.NAME` names the sites that were written off in its windows, but not those that were drained.
And an emptied hub does not always copy in bulk: of three, one took all the other's archives, one a quarter, and one none. The rest came window by window. The cause was not looked for.

## Log formats

Each input went to 3aea942a and to the new build.

| input | result |
| --- | --- |
| `ship --dry-run` on 15,000 damaged lines each of the 12 stock formats, 3 nginx layouts, 3 regular expressions, tabs, an envelope and loose JSON | the same records, with one exception: a JSON line with a number of over 1,000 digits was bad, and is now read. The commit lifts that limit on purpose |
| 5,000 bodies of OTLP in protobuf and JSON and of `application/json`, with nested and odd values and with mappings; a third were damaged | the same statuses and reasons, and the same 6,175 saved records |
| `log-formats`, `otlp-drops-values`, `otlp-small-bodies-stop-node`, `otlp-errors-are-no-status` | pass |

## Tests that the authors changed

| test | as strict? |
| --- | --- |
| `AddedColumnsTest.aQueryIsNotTakenByTheFilesOfEmptiedHubs…` | **No.** It rightly expects the refusal, but no longer reaches the code that compiles a query anew: with that switched off, the whole class passed. A disk of release 0.3 can still need it. The new `GuessedSchemaTest` fails without it |
| `CatalogQuorumTest`, two tests | Stricter. One expects the contract's refusal, and the other lost its `@KnownBug` |
| `ArchivesTest`, a final that is deleted meanwhile | Yes. The task now ends and does not throw, and the final must still stay deleted. Positions begin at 1, since 0 marks a drained site |
| `OuterSqlTest.checkKeep` | Yes. It expects the same duration in hours |
| `LineFuzzTest` | Yes. Only an import changed |

These commits changed no judge.

## Three outside scripts that contradicted the contract

The mended copies pass.

- `yaml-misread` added queries at hubs alone. It checks the topology there as before, and the query files on a cluster with a site.
- `absent-sites-freeze-hub` did so too. The fleet now begins with one site and gains 299 that never start. After the 400 queries that site is killed, and the same limit of 1 s holds once an answer names all 300 as missing. The longest wait was 0.2 s.
- `otlp-expansion` read the error to a protobuf request as JSON, which `otlp-errors-are-no-status` forbids. It now looks for the count in the `Status`.

```diff
--- a/yaml-misread
+++ b/yaml-misread
@@ -62,6 +62,9 @@
                 faults.append(f"{case}: there is no site {name}")
             elif name not in sites(f"WHERE region IN ('europe', '{region}')"):
                 faults.append(f"{case}: {name} is not in the region {region}")
+    with Cluster(project, hub_heap_mb=512) as cluster:  # a query needs a quorum of the sites
+        until("the set-up went wrong: a query is taken",
+              lambda: cluster.call("east", "PUT", "/v1/queries/first", {"sql": "SELECT count(*) FROM requests"})[0] in (200, 201), 60)
         for name, content in QUERIES.items():
             (folder := cluster.folder / name).mkdir()
             (folder / f"{name}.yaml").write_text(QUERIES["plain"] if CONTROL else content)
--- a/absent-sites-freeze-hub
+++ b/absent-sites-freeze-hub
@@ -1,22 +1,25 @@
 #!/usr/bin/env python3
 """Two idle hubs have 300 sites that are all out of reach, and 400 queries. They must go on replying within a second. CONTROL=1 has ten sites."""
 import concurrent.futures, os, resource, time
-from cluster import Cluster, Failure, main, until
-
-
-class HubsAlone(Cluster):
-    def start(self, *_):
-        super().start("east", "west")
+from cluster import Cluster, Failure, main, now_ms, until
 
 
 def probe(project):
     resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)  # each port is claimed by a socket
-    with HubsAlone(project, sites=10 if os.environ.get("CONTROL") else 300) as cluster:
+    sites = 10 if os.environ.get("CONTROL") else 300
+    with Cluster(project) as cluster:  # a site that was never heard has no vote, so s0 stays the quorum
+        for n in range(1, sites):
+            until(f"s{n} is added", lambda: cluster.call("east", "PUT", f"/v1/sites/s{n}", {"region": ("europe", "asia")[n % 2], "since": now_ms() // 5000 * 5000 + 20_000})[0] in (200, 201), 120)
+        time.sleep(20)
+
         def add(n):
             definition = {"sql": f"SELECT count(*) AS n FROM requests WHERE domain = 'c{n}.example'", "window": "5m"}
             until(f"query {n} is added", lambda: cluster.call("east", "PUT", f"/v1/queries/q{n}", definition)[0] in (200, 201), 120)
         with concurrent.futures.ThreadPoolExecutor(200) as pool:
             list(pool.map(add, range(400)))
+        cluster.kill("s0-1", "s0-2", "s0-3")
+        until("the set-up went wrong: every site is missing", lambda: (reply := cluster.call("east", "GET", f"/v1/queries/q0/windows/{now_ms() // 300_000 * 300_000}"))[0] == 200
+              and len(reply[1]["missing"]) == sites, 330)
         longest, end = 0, time.time() + 15
         while (began := time.time()) < end:
             for path in ("/v1/queries/q0", "/v1/status"):
--- a/otlp-expansion
+++ b/otlp-expansion
@@ -22,7 +22,7 @@
     with Cluster(project) as cluster:
         cluster.save("s0", [request()], "edge", 1)
         status, reply = cluster.call("s0-1", "POST", "/v1/logs", part, "ingest", {"Content-Type": "application/x-protobuf"})
-        if (status, reply.get("rejected_count")) != (400, RECORDS) and status != 413:
+        if not (status == 400 and f"{RECORDS} " in reply) and status != 413:  # the reply is a Status in protobuf
             raise Failure(f"the probe is out of date: its records lack fields, and should each be rejected, but it got {status} {reply}")
         stopped = []
         for node in nodes_of("s0"):
```
