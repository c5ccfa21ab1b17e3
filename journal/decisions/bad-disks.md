# A disk that comes back with less than it had

Area: ingest and the site's log.

**The problem.** A and B commit a batch while C is down. A dies, and B returns on an old copy. Plain Raft lets B and C
elect a leader without the batch, and a trial before this project showed three Raft libraries doing just that. The
contract promises to survive one lost, damaged or rolled-back disk. An old disk looks exactly like a current one.

**What was chosen.** No disk is trusted, not even after a plain restart. A node takes no part until it has a *floor*: a
term and a last entry at least as high as any it ever showed. It then votes, stands and follows as if it still had
them. The floor comes from a hint in shared memory, or else from hearing both other nodes. Empty, old, torn and
bit-flipped disks are then one case, and repairing Ratis's files is just deleting what is not sound.

## Options

None of the others was built. They fell on paper, or on reading Ratis 3.3.0's source.

| option | why not |
| --- | --- |
| Remove the node from the group and add it under a new id | Needs both others up, and needs to know that the disk is bad. An old disk does not say so. |
| Gate only votes, until the node has caught up | Not enough. A leads term 5 and is cut off; C wins term 6 with B's vote; B is rolled back and acknowledges A's entries of term 5. Two leaders commit. So the gate also refuses entries from terms below the floor. |
| Stop a gated node's candidacy with Ratis's "pause elections" | A node that times out while paused becomes a candidate with neither a timer nor an election, and resuming starts none. The transport refuses the outgoing request instead. |
| Use the hint as *proof* that the disk is current, and wait for both peers otherwise | Using it as the floor itself is less code and does more: a node on an old disk then recovers from the leader alone, with the third node down. |
| Prove the disk current by inode numbers or a counter file | Misses a copy made over the same files, or the loss of one file. |
| Write the hint before each fsync | A kill between the two would leave a sound disk looking old. It is written just before anything leaves the node. |

The price: after a *machine* restart the node waits for both others, and a new site forms only with all three.

## Snapshots

Ratis can tell a follower to fetch a snapshot and then reload its state machine. By its source, it purges the log while
the reload is still under way, and leaves the follower "in progress", refusing entries, if the leader changes meanwhile.
So the node instead closes its Ratis server, swaps the checkpoint, and starts a new server: the same path as a restart.

The checkpoint holds only an index of the records. Segment files are the same bytes on all nodes and are written at known
offsets, so the node follows the log at once and copies the files behind it. Copying first would never end for a large
cube, because the leader purges its log every few seconds.

## Does each test need its cure?

Each cure was taken out in turn, and its test run: `bin/mvn -pl site -am test -Dtest=CLASS#METHOD`.

| taken out | result |
| --- | --- |
| the gate's check of a candidate's log | all three cases fail: a waiting node serves, or a receipt is lost |
| checkpoints | fails: the log is never purged |
| pulling (Ratis's own transfer switched on) | fails: the empty node never catches up. This shows that the setting is needed, not the heap overflow of the trial, since our snapshot has no files for Ratis to push. |
| repair of Ratis's files | fails: none of the three starts |
| the longer pause limit | fails: the node stops after the pause |
| stopping on a failure | both tests fail: the process lingers |
| syncing the folder | fails |
| lowering the leader's match index | **passed twice**, then failed |

The last was a wrong guess. The trial had seen a leader loop on a rolled-back follower, so the first test rolled one back,
and the second did so by 30 MB under load. Both pass without the cure: when a new entry happens to be the first one
sent, Ratis does accept the follower's lower index, and seals supply such an entry every 5 s. It loops for ever only when
it must step back *twice*, that is, when the old copy ends in an entry that was never committed. The third test builds
that, and fails without the cure. All three are kept.

Reading the same code showed two more ways to get stuck, which `Feeder` cures but no test provokes: a sender that is
restarted after an exception is no longer counted towards commits, and a follower whose checkpoint ends exactly where
the leader's log begins is told for ever to fetch a checkpoint that it says it has.

## Searches

- `bin/mvn -pl site -am test -Dtest=RandomFaultsTest -Dskycube.faults.seeds=6 -Dskycube.faults.rounds=25`: 150 pairs of
  overlapping faults on real processes. No receipt lost or doubled, no record late. Later, with 12 seeds of 12 rounds, the same.
- The referee's `crashes --scale 0.2`: seed 1183900533 had one violation, at a hub; seeds 1161608363 and 1156735517 none.
- `JAZZER_FUZZ=1 bin/mvn -pl site -am test -Dtest='FileFuzzTest#anyBytes*'`: 4,296,495 inputs to the readers of
  checkpoints, segments and commands. No finding.

Real power loss was not tried. Tests tear the files by hand, and watch the order of fsyncs with the flight recorder.
