# Can a witness prove two rebooted disks current?

Area: ingest and the site's log.

**The problem.** A node that has rebooted [trusts no disk](bad-disks.md) until it has heard both other nodes. So a power cut
that kills one machine stops its site until an operator acts, although two disks nearly always hold everything. The hubs are
outside those disks. We asked whether they could vouch for them.

**The answer is no,** for a site that is to save with two nodes while it is cut off. The site still waits, and now says for
which node, why, what the operator can do and what that risks.

## Two histories with one ending

| | a plain power cut | a power cut and one rollback |
| --- | --- | --- |
| at noon | All three machines lose power. | The site's link is cut, C stops, and a snapshot of B is taken. |
| then | | A and B save batches and give receipts. Later they lose power. |
| at one | B and C return. A does not. | B returns on the snapshot, and C returns. A does not. |
| going on loses | nothing | those batches, which are safe on A's disk |

In both, the disks of B and C are as they were at noon, and the hubs last heard of the site at noon. Whatever a protocol writes
or sends, B, C and the hubs hold the same bytes, so they must decide the same. The second history has only one bad disk, and
so is one that we promise to survive. A protocol must therefore either wait in the first history, or give no receipts in the second.

## The designs

`lab`'s `WitnessTest` searches every state of a small model of each design: up to two receipts, one snapshot, nodes that stop
or lag, and a link that comes and goes. That is 3,792 to 229,824 states. With three receipts, and up to 580,960 states, the
verdicts were the same. The model favours the witness, since messages take no time, the hubs forget nothing and the log never forks.

| design | keeps receipts | saves with two nodes while cut off | resumes | shortest counter-example |
| --- | --- | --- | --- | --- |
| Always wait (kept) | yes | yes | **no** | |
| Trust two disks | **no** | yes | yes | As in the next row. |
| The hubs know the position | **no** | yes | yes | A snapshot, and one receipt that the hubs have not heard of yet. |
| In-sync set: a receipt waits for all three nodes, unless the hubs have recorded which one is left out | yes | **no** | yes | The link is cut, and one node stops. |
| The same, but a site that is cut off records that on its own disks | **no** | yes | yes | The rollback erases the record with the batch. |
| The same, but only once a lease from the hubs has ended | yes | **not until then** | **only within the lease** | A power cut ends a lease as a cut link does. |

For every design but the in-sync set, the test also finds a history with a loss whose evidence equals that of a plain power
cut. So no other rule for resuming would mend them.

A lease must outlast the power cut and the reboot to be of use. Its length is also how long a site may refuse records when it loses
its link and a node together. No length is good for both.

## What the in-sync set would cost

It is the one design that is safe and resumes, so we measured its first half on three real nodes. A throw-away change made the leader
wait, after each commit, for Ratis's watch on all three. One producer sent 250 batches of 100 records to the leader. These are
single runs on a busy machine, with one disk under all the nodes, and the command was not kept.

| receipt p50, p99, in ms | two of three, as now | all three |
| --- | --- | --- |
| all nodes healthy | 18, 57 | 15, 48 |
| one follower paused for 0.4 s in every 2 s | 10, 30 | 11, **399** |

Among healthy nodes the wait was lost in the noise. But the slowest node sets the tail, where we want a p99 under 250 ms. Leaving
that node out takes a timeout and then a round trip to a hub, which alone is 300 ms on our slowest test link. The bytes on the
link would be few: a message each time that a node leaves or returns. The hubs would also have to store each site's set and agree on
it, or a site would leave a node out at one hub and be vouched for by the other. That half was not built.

The deciding cost is in the first table. A site that is cut off, or whose hubs are both down, would refuse all records as soon as
one node stops, even for a restart. Today it goes on saving. That would trade a stop which an operator at the site can end for
one that lasts as long as the link is down.

## Other witnesses, on paper only

| witness | why not |
| --- | --- |
| The producers, which hold the receipts | The one with the newest receipt may be down too, and unnamed ones cannot be counted. |
| The folder's change time (`CopyDetector`) | It shows a copy, but a snapshot preserves it. |
| A counter in the machine's TPM or firmware | It needs privileges and hardware, and a virtual machine's snapshot can include it. |
| A fourth machine at the site that stores the in-sync set | It escapes the argument above, since it stays in reach. It costs a machine at every site, and the slowest node still sets the tail. Try this first if the wait proves too dear. |

## The sites' votes change nothing

Sites now vote, so the other sites could be the witness in place of the hubs. They would be harder to lose than two hubs, and could agree on an in-sync set. But they are behind the same link.
In the second history above, the site is cut off from noon, so a quorum of sites holds the same bytes in both histories, just as the hubs do. Every row of the table stands with "the other sites" for "the hubs".
The model already gives the witness a perfect memory, so it was not run again. Only a witness on the site's side of the link escapes the argument.

## What was built instead

- `/health` gives the remedies, the safest first. It used to offer only `accept-data-loss`, and not the empty third node.
- A node that does not serve repeats why in its log every 30 s.
- `skycube status` asks the nodes of a missing site. A waiting site has no leader and so no link, and the hubs know nothing.
  If the operator's machine cannot reach the site either, the command can say only that.

`PowerCutTest` runs the second history on real nodes, with a snapshot that `CopyDetector` does not notice. The two nodes wait, and
lose nothing once the third returns. Told to go on, they lose exactly the five batches that followed the snapshot. Without the
rollback, both an empty third node and `accept-data-loss` lose nothing. The test's power cut is a kill and the loss of the hints.

## What failed

- The first measurement asked Ratis for `ReplicationLevel.ALL` on the write itself. Every batch was refused, at the usual speed, so
  it measured nothing. We did not find out why.
- The first advice did not name `accept-data-loss` while both peers were unheard. `theOperatorCanGoOnWithoutALostNode` failed,
  and the advice names it again.
