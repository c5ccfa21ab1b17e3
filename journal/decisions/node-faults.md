# Four faults of single nodes

Area: ingest and the site's log.

The [independent checks](../runs/operator-checks.md) left these open. `NodeSlipsTest` shows the first, second and fourth on real
processes, and all five of its tests fail on f154711.

## A read just after the leader was lost

A follower asked its leader for its position, and used its own if the leader did not answer. But a follower learns that an entry
is committed only from the leader's next message. With the leader killed right after a receipt, the export had 0 of 1 records,
with status 200. A leader that had lost both followers also went on answering, and `POST /v1/sql` never asked at all.

| option | why not |
| --- | --- |
| mark the reply with a header | `curl > file` does not show it, and the runbook's export is how records are rescued |
| commit an empty entry first | a site with full disks writes nothing, and must still export |
| trust a leader for a lease | it rests on clocks, and on no process being paused |
| **a leader's position, and a second node that is in no later term** | chosen: one round trip within the site, and no write |

A sealed span needs no proof. For any other, `ReadBarrier` tries for 8 s, and then replies 503.

## A backup copied over a running node

`cp` writes into files that exist, and the hub had RocksDB's library mapped from its folder, so it died of SIGSEGV. The file is
now deleted once it is loaded. A temporary folder would have done too, but is often mounted `noexec`.

That crash had been the only thing that noticed the slip. A node whose log has been overwritten goes on confirming writes that its
next start cannot find, so the site has a lost disk that nobody knows of. The label's change time would show a copy, but also a
`chown` or a backup by hard links. A mark made once for each run would miss a backup from the same run. So `OverwriteDetector`
writes a new random line each second, and checks that the last is still there. The exit code is 2 and not 70, because systemd
would start the node again after 2 s, in the middle of the copy.

## A slow start

A hub [decodes made-up frames](hub-throughput.md) before it takes links, and used to wait for that however long it took. By the
times at which classes were loaded, that was 1.2 s of an idle start, and 8.2 of 15.4 s on two cores shared with twelve busy loops.
The rehearsal now begins before the topology is read. The start waits for it until 2 s from then, and the rest runs in the background.
An idle machine therefore still finishes it before the first link.

Seconds from the command until each port takes connections, with hub and loops pinned by `taskset`, three starts each. The two
versions ran at the same time, on a machine that had other work.

| | link port, before | after | HTTP port, before | after |
| --- | --- | --- | --- | --- |
| two cores, twelve loops | 15.1, 14.4, 15.6 | 10.2, 9.3, 8.8 | 16.9, 16.5, 18.5 | 13.2, 12.0, 11.4 |
| four cores, no loops | 4.1, 1.8, 3.3 | 3.0, 1.7, 2.0 | 4.4, 2.0, 3.7 | 3.5, 2.3, 2.3 |

What remains is the JVM's start and the loading of classes, which no limit can cut short. With twenty loops, while other tests
loaded the machine unevenly, each version had a `since` 20 s ahead accepted twice and refused once. We did not measure a starved
hub's first minute again. The deadline is still judged when the hubs agree, and not from when the process began: the other hub
goes on making finals meanwhile.

## A new site with wrong fields

Only a site's leader spoke to the hubs, so the site had begun its log before it could hear the fleet's schema. Holding back the
first receipt until the leader has heard a hub would have left a log to be deleted by hand, and healthy nodes that refuse batches.
So each node on an empty folder asks for itself, before it opens a log (`SchemaCheck`). It sends `FleetWanted` and no `Hello`,
because an emptied hub would take a greeting with an empty catalog for a sign that the cluster is new.

That costs an emptied node up to 5 s if its link drops packets. A site that began while cut off has no such protection. It
refuses batches once its leader has heard the fleet, and what it saved until then must be exported and sent again.
