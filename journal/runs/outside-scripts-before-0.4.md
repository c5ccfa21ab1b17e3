# The outside scripts of earlier bugs, before release 0.4

Area: tests and the lab.

225 outside scripts guard bugs that were mended up to release 0.3. **126 pass, 3 failed in their set-up and were not run again, and 96 did not run.** None found a loss, a wrong answer or a leak.
One found [a late page](../bugs/0.4.0/others-wait-for-used-up-child.md), which is mended. The run was stopped because the whole suite needed the machine.

Each script had three cores, of which the host took up to 30%. At 3fd3fde1 up to three scripts shared them.

| commit | scripts whose last run was there, and passed |
| --- | ---: |
| 3fd3fde1 | 44 |
| e45e9c4d | 39 |
| e45e9c4d with the fix, which became cb2249bb | 1 |
| cb2249bb | 20 |
| 803b8b65 | 22 |

## Every failure

| script | first run | cause | later |
| --- | --- | --- | --- |
| `slow-queries-hold-up-pages` | pages after 61 to 85 s at 3fd3fde1, and up to 17 s at e45e9c4d | the product | 1 s with the fix |
| `catalog-statement-reads-others-sql`, `catalog-statement-stops-hub` | the list of tables was not `requests` alone | they did not know the three system tables | mended, and pass |
| `expiry-overtakes-load`, `lookup-cleared-under-query` | a query was not acknowledged | they had no quorum of the sites | mended, and pass |
| `lookup-change-is-undone` | 503 to three changes | the same | mended. Then a hub was not healthy within 120 s, on cores that another cluster shared. The third run passed |
| `second-restore-books-behind-final`, `write-off-mixes-reads`, `reboot-drops-sites-by-region`, `retirement-doubles-lines`, `query-takes-replaced-lookup` | a hub was not healthy within 120 s | shared cores | pass unchanged |
| `deleted-query-returns` | the hubs did not meet within 60 s | shared cores, probably | passes unchanged |
| `retired-while-cut-off`, `distinct-rule-silent-in-flood` | 503 to the first query | the same | pass unchanged |
| `added-site-misses-write-off` | the site could not be added | the same: its `since` is only 30 to 40 s ahead | passes unchanged |
| `nested-nullif-stops-node` | a hub was not healthy within 120 s | the same | **not run again** |
| `repeated-hour-is-misread` | no libfaketime | the machine | **not run again** |
| `write-off-apart` | 503 to the first query, before any fault, at 803b8b65 | see below | **not run again** |

The nodes' logs were not kept at 3fd3fde1, so those causes are inferred from the second run.

`write-off-apart` ran beside the whole suite, and its hubs took 85 s to start, where 25 s were usual. Just after the new fleet had confirmed format 10, both hubs logged that they had not run for 17 s, and lost their links.
The sites went on logging meanwhile. In two other runs, a hub followed its first site 1 to 2 s after that confirmation. Whether it waited for the processor or the disk was not traced.

## Scripts that contradicted the contract

The first two still demand an exact list. The third keeps its site cut off while the query is added: a second site and the other hub now make the quorum, and the final must wait for both sites.

```diff
# catalog-statement-reads-others-sql
-        own = postgres(cluster, "east", "customer", "SELECT table_name FROM information_schema.tables")
-        set_up(own == ([["requests"]], None), f"the customer's list of tables is {own}")
+        own = postgres(cluster, "east", "customer", "SELECT table_schema, table_name FROM information_schema.tables ORDER BY ALL")
+        set_up(own == ([["public", "requests"], ["system", "queries"], ["system", "questions"], ["system", "sites"]], None), f"the customer's list of tables is {own}")
# catalog-statement-stops-hub
-            set_up(before == ([["requests"]], None), f"the list of tables at {hub} is {before}")
+            set_up(before == ([["requests"], ["sites"], ["queries"], ["questions"]], None), f"the list of tables at {hub} is {before}")
# expiry-overtakes-load
-    cluster = FaultCluster(project, site_heap_mb=512, retention={"records": "24h" if os.environ.get("CONTROL") else "60s"})
+    cluster = FaultCluster(project, sites=2, site_heap_mb=512, retention={"records": "24h" if os.environ.get("CONTROL") else "60s"})
```

`large-catalog`, `lookup-change-is-undone`, `lookup-cleared-under-query`, `twin-query` and `put-after-delete`, with and without `APART=1`, ran with [their earlier changes](catalog-quorum-checks.md#outside-scripts).

Three passes show less than they did before the quorum:

- `deleted-query-returns` gets 503 for its deletion, which it allows, and so checks no acknowledged one.
- In the mended `lookup-change-is-undone` and `lookup-cleared-under-query`, a site with the change is always in reach. No acknowledged change can be hidden any more, which was their trigger.

## Not run

Some of these may need a quorum for their set-up too. `log-formats`, `otlp-small-bodies-stop-node` and the mended `yaml-misread`, `absent-sites-freeze-hub` and `otlp-expansion` [passed earlier in this release](history-and-formats-independent-test.md).

**Receipts and stored data.** The data of release 0.3 did open.
`stored-data-opens`, `OLD=1aec90c stored-data-opens`, `receipt-after-vote`, `receipt-on-one-disk`, `receipt-from-old-term`, `receipts-under-stalls`, `receipt-from-full-disk`,
`half-a-file-on-each-disk`, `replaced-disks-lose-segment`, `pane-of-lost-fork`, `long-receipt`, `sorted-files-under-kills`, `leases-under-faults`, `roll-up-under-disk-faults`,
`unnamed-retries-under-pauses`, `OLD=ace37b75 stored-data-opens`.

**Changes of the fleet, and answers.**
`leader-clock-new-query`, `node-renamed`, `avg-rounding`, `changed-level`, `cli-locale`, `early-final`, `foreign-folder`, `foreign-hub-folder`, `level-changed-everywhere`, `level-renamed`,
`literal-meanings`, `moved-and-back`, `name-reused`, `new-cluster-old-hubs`, `region-changed`, `restored-over`, `retention-in-turn`, `retired-too-soon`, `stale-site-list`, `sum-overflow`,
`wrong-certificate`, `producer-names`, `yaml-misread`, `unknown-parameter`, `event-source-skips-final`, `rollup-keeps-client-addresses`, `spelling-costs-nothing`, `billing`, `add-column`,
`new-site-needs-added-field`.

**Overload and failing disks.**
`flood-against-oracle`, `failed-spill-regresses`, `hub-memory`, `hub-memory percentile`, `sliding-flood-kills-hubs`, `spill-pauses-hubs`, `long-paths-final`, `long-paths-readers`, `long-paths-copy`,
`sliding-spill-stops-site`, `spill-is-not-freed`, `panes-keep-disk-full`, `hung-leader-disk`, `full-disk-never-returns`, `full-node-is-mute`, `long-stop-kills-leader`, `costly-compile`,
`node-misses-many-elections`, `otlp-expansion`, `otlp-small-bodies-stop-node`, `stranger-fills-log`, `slow-hub-disk`, `unfinished-headers`, `greedy-query`, `absent-sites-freeze-hub`,
`SEED=2 DISK_MB=160 flood-against-oracle`.

**The shipper and Kafka.**
`nightly-gzip-stops-shipper`, `server-messages-hold-finals`, `kafka-rejected-topic-stops-all`, `shipper-refuses-agents-time`, `kafka-once-ends-early`, `shipper-drops-by-one-clock`,
`shipper-blind-in-outage`, `shipper-unnoticed`, `shipper-spends-good-lines`, `shipper-stops-at-rotation`, `syslog-ng-stalls`, `shipper-copied`, `shipper-doubles`, `shipper-loses`, `shipper-moved`,
`shipper-outage-moves-totals`, `shipper-new-layout`, `shipper-torn-gzip-log`, `shipper-gzip-log-rotated`, `shipper-uses-up-log`, `defaults-lose-records`, `shipper-shifts-fields`, `log-formats`,
`kafka-bad-records-hold-finals`.
