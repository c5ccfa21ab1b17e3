# Leads that nobody has settled

Independent tests saw each of these once, or read it in the code. None has a script with a control.

| part | lead |
| --- | --- |
| sites | Nothing is sealed while the disks are full, so the records of the last unsealed minute may never expire. It matters only if they fill the disks |
| sites | Nodes log "this cube has nothing to work out" for queries with expressions, probably from `ReportWarmUp` |
| hubs | The status has no warning while a site puts off its backlog for an absent hub |
| Kafka | Five rejected records were not kept when a group of 0.2.0 was deleted before a member of 0.3.0 had run |
| shipper | A link whose targets have the names of months lost a file |

**Fixes that no independent test has tried to break:** [emptied-hub-revives-loss](emptied-hub-revives-loss.md), [route-stalls-each-minute](route-stalls-each-minute.md),
[query-takes-replaced-lookup](query-takes-replaced-lookup.md), [question-lacks-every-site](question-lacks-every-site.md), [large-statements-fill-heap](large-statements-fill-heap.md),
[try-misses-repeated-expression](try-misses-repeated-expression.md), [finals-before-rules-start](finals-before-rules-start.md), [first-queries-hang-hub](first-queries-hang-hub.md), [flat-flood](flat-flood.md),
and the newest changes to `#Fields` lines, to rules' labels and to a new site's retirement. Most of the fixes to the fleet were only read.

**Parts that have had no hunt since ace37b75:** sorted record files, panes, full disks, the packages, replacing the authority, and compacted topics.
