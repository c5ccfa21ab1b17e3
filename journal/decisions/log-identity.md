# Which log is this, and which run of a node?

Area: ingest and the site's log.

**The problem.** An independent check lost 100 records that had receipts. It moved a node to a new folder, and later
started it on the old one while its peers were down in turn. The old path's hint still fitted the old copy, so the node
believed that it had forgotten nothing. The same check started a node on its namesake's folder from another cluster,
and Raft took those entries for the site's, because it compares only terms and indexes. By reading, an accepted loss or a
restored site gives out positions again, and nothing could tell the two histories apart.

## Epochs

Each leader's first command begins an epoch with a random id. The state machine ignores a term's commands until then,
so one epoch is never written by two leaders. Two nodes are on one line if either's history covers the other's epoch and
position. A status call carries only those two numbers, and the callee answers yes or no, since the whole history of
1,000 epochs would be some 20 KB in every call.

An accepted loss raises the upper half of the Raft term. A flag in a file would have had to reach whichever node leads
next, and terms already do.

## Incarnations

| option | verdict |
| --- | --- |
| Key the hint by the node's name instead of the folder's path | Mends a move on one machine, but the hint on an earlier machine still fits. |
| No hint: always wait for both peers | Safe, but then a restart while another node is down stops the site. |
| Peers record each run on their disks | A peer's disk may be old too. |
| Peers record each run in their own hints (chosen) | A node without a hint waits for both peers anyway, so both can record it, and either can later refuse an earlier hint. A peer that lost its hint confirms nothing until it has a floor. |
| Peers learn a run by calling the node | A node at a new address would get no floor until both peers were restarted. So the node tells them. |

Of two processes with one name, the first that is heard keeps its place, and the other waits and says why. Letting the newest
win would make two supervised processes push each other out for ever. The price is up to 3 s more for a start without a hint.

## Forks

Since [a later check](operator-slips.md), what follows happens only once the loss has been accepted.

A node on a fork that lost is not refused, since it is the node's own old folder. It takes the winner's checkpoint as any
lagging node does, and the segments that differ are copied. Panes were a trap: they are checked by their seal's position,
and a fork can have the same position. So each epoch tells the cube to drop what it has stored beyond the epoch's start.

## Entries beyond the checkpoint

A folder was at first judged by its checkpoint alone. A copy made in the half second before an epoch's first checkpoint, or a
foreign folder with a damaged one, then brought entries that Raft took for the site's.

| option | verdict |
| --- | --- |
| The log's id in a file of its own | It can be damaged or lag as well, and says nothing about forks. |
| Drop all entries beyond the checkpoint's epoch at each start | A power loss just after an election would lose receipts. |
| Read the epochs in those entries, and drop the entries if a peer has applied an epoch that is not among them (chosen) | That peer holds all of them that were ever committed, so the node need not know whose they are. |

The folder's term stays, and may be later than the leader's. The node then refused that leader, and nothing made the others
hold an election. A leader now takes up a peer's later term.

## What failed

- The first test of a returning lost node expected the survivor with a hint to pass its gate while its only peer was empty.
  It rightly waited too: nobody could confirm its hint.
- The test then showed an older defect. With one node lost and one empty, `accept-data-loss` never led to a leader, because
  Ratis discards the vote of a node with an empty log. `Transport` now hides that from it.

## Known gaps

- A folder of an earlier log or of a fork, whose checkpoint is also damaged, is overwritten like an old copy and not kept.
- Two processes that share one hint and have copies of one folder at the same path, as two containers with one `/dev/shm`
  could, are one incarnation.
- Two nodes that both return to old machines with their old hints confirm each other. That is two disks rolled back at once.
