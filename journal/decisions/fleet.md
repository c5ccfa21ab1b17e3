# One description of the fleet

Area: the hub.

## The problem

An operator followed our documents on 8bdda94, exactly or with one slip, and got wrong finals in eight ways. A hub that
was restarted late left a new site out for good. An edited region gave one final that contradicted itself. A write-off
during a partition gave 0 at one hub and 100 at the other. An edited level put two rules into one answer. A site under a
reused name stayed missing without a word. Each node took the sites, regions and schema from its own file, and a hub took
any log for the one that it had heard before.

## Where the description lives

| option | why not, or why |
| --- | --- |
| Compare digests of the files in `Hello`, and refuse a peer that differs | Every rolling change would cut the fleet in two. It also misses the case in which all nodes change at once, and a refused site still saves records under the wrong rule |
| Merge changes without a vote, as the catalog does for queries | Write-offs already worked so, and that is how they gave two finals. A final cannot wait for news that it does not know is coming |
| Let a site's Raft log decide | It gives a real quorum, but one particular site would have to be up for every change, and it may be the one that is being written off |
| A third hub, or an outside store | The contract has one or two hubs and no outside service |
| **Both hubs agree, and sites keep copies** | Chosen. The contract lets a change wait for the other hub, and finals still need only one |

None of the others was built: each fails on a case above, which no measurement would change.

The copies cost no new mechanism. The fleet is one more entry of the catalog, where the newest version wins, so it reaches
each site's log and comes back to an emptied hub just as queries do. Sites thereby act as witnesses: a final needs each of
its sites, and a site's catalog comes before its frames.

## Agreeing with two

Two parties cannot commit without one of them being in doubt for a moment. The proposer is, for a round trip, and holds
back only the windows that its change touches. It proposes only after hearing from the other hub anew, so a hub that is
already dead causes no doubt.

Every change has a deadline, before which no window that it touches can be final: the earlier of the old and the new `since`
or `until`. We first meant to compare that with the newest final that each hub had made. But a hub that lost its disk has
forgotten finals that clients still hold, so it is compared with the time: the later of the hub's and of any site's seal.

A write-off reaches into the past, so it has no such deadline. The proposer gives it one, 10 s ahead, and windows that end
by then ask the other hub for an earlier final before they become final. The other hub then only accepts or rejects a version
as it stands. A write-off that was stuck in a partition is rejected afterwards, instead of taking effect an hour late.

## What a file asks for

Only what differs from the file that the hub last ran with. We first let a site that was missing from the file ask for its
removal. But an outdated file looks exactly like that, so now an omission asks for nothing. The list of hubs is the
exception, because editing it is the only way that the contract offers to remove one. There the sites supply the evidence:
each says in its `Hello` whether it reaches the other hub, and a hub that is running is not removed.

A removed hub may have finals that later changes contradict, since nobody asked it. It discards them when it is added again.

## What is refused

A change of region was refused at first, and now [is made](regions.md).

**The schema.** Changing or renaming a level cannot be made safe, because the roll-up keeps `section` and not `path`.
Adding one could be, and is left to the work on changes without restarts. The fleet has the schema and a version for that.

## A site's log that forks

Positions alone cannot show that a site was restored: by the time that a hub hears it, the new log may have passed the old.
So each leader begins an epoch with a random id, and a chain's first frame lists the newest 32, about 25 bytes each. The
hub follows it only if what it has counted is a prefix. One rule then covers a rebuilt site, a restored one, and
`accept-data-loss`.

We planned to treat the lost time as a write-off with an end. But then every later question about that week would lack the
whole site, for the sake of a few seconds. So those windows count the surviving records, and say `data_loss`.

The hub does not accept a loss by itself unless an operator already has at the site. Three nodes that start before their
disks are mounted look just like a rebuilt site, and that slip can still be mended if nothing has become final.

## What went wrong on the way

A hub waits 8 s for the others before it serves, counted from when it read its store. On a machine with a load of 34, warming
up took longer than that, and the hub served before it had heard anyone. This was so before the fleet, and would have let
an old disk answer. Now only time in which the hub has run counts.

## The details in release 0.4

**The rules for an edit of the topology.** These rules keep a stale copy of the file from undoing anything:

- **Only an edit counts.** A node compares its file with the one that it last ran with, and asks for the difference. An unchanged file asks for nothing,
  however outdated it is. So does any file on an emptied folder. A restored folder compares with the file of its own time.
- **A hub that has missed a change cannot bring back an old value.** The fleet remembers the last 64 replaced values of
  `hubs`, `retention.finals`, `region`, `since` and `until`. To go back to one on purpose, first restart a hub with the
  present value, and then edit its file. An old value never shortens `retention.finals` or a site's service: for that,
  give a value that the cluster has not had. A file that has an old region beside another edit counts as outdated, so go
  back to a region in a step of its own, with `skycube apply site`.
- **Erasing takes a flag.** `skycube apply schema` refuses a `rollup: false` that would erase an added dimension from the
  roll-up, unless `--erase` names that dimension too.
- **Leaving out a site, a `since` or an `until` asks for nothing.** To call off a retirement, give a later `until`.
- **Changes are asked for at a hub.** `skycube apply site NAME` sends one site's entry, and `skycube apply schema` the schema. For anything else,
  restart a hub with the edited file. One hub is enough, while the other runs.
- **Both hubs must agree, and then the sites vote.** While the other hub or a quorum of the sites is out of reach,
  an edit waits and the hub serves under the present version. A command is then 503.
- **What cannot be done safely is refused, and changes nothing.** A hub that is starting then exits with code 2 and says
  why: mend the file, and start it again. If the edit had to wait, the hub logs the refusal and goes on.
  While a vote is undecided nothing is refused, since that vote may be on the very change: an edit waits, and a command is 503.
  To call off a command that got 503, apply the former values until that is confirmed.

Whenever a hub's file is not what the cluster goes by, `skycube status` and its log say so, and
`skycube_topology_differs` is 1. If that file is what you want, restart the hub once with a file that matches the
fleet, wait for its `/health`, and restart it with yours again. For a site that the fleet lacks, editing its entry is enough.

**A site node whose file differs.** A site node takes its region from the fleet, and only logs a warning if its file gives another.
One whose file lacks or changes a founding column exits with code 2. But once a hub or a fleet has confirmed its file's schema, it takes
a fleet with another for forged, and runs on. A new site that has not yet
heard of the fleet saves records, but the hubs refuse its reports until its file is right.

**When each change is refused.**

| to | do | refused if |
| --- | --- | --- |
| add a site | give it a `since` | `since` is missing or has passed, the name was ever used, or the cluster has had 2,000 sites |
| retire a site | give it an `until` | `until` has passed. It is 503 while that site is out of reach, or has not started |
| move a `since` or an `until` | edit it | the old time or the new one has passed, or `since` moves later and the site has ever reported to a hub |
| drain a site | `skycube site drain` | it is out of reach, the drain is over six days, or no quorum would be left |
| give up a lost site | `skycube write-off` | the site is written off from an earlier time |
| go on after a quorum of the sites is lost | `skycube refound` | no hub would keep its name |
| let a site count again that lost records | `skycube accept-loss` | neither hub refuses the site, and this one does not hear it |
| keep finals longer or shorter | edit `retention.finals` | never, but a deleted final is not made again |
| remove, replace or add a hub | edit `hubs` | the hub to be removed is running, or its finals are not yet copied |
| put a site in another region | edit its `region` | the cluster has had 256 such changes |
| add columns | `skycube apply schema` | a column is removed or changed |
