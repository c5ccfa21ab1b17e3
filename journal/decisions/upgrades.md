# Upgrading node by node

Area: the hub.

Every build called itself 0.1.0, and a new release relabelled a node's folder at its first start. So there was no way back, and no way to see who ran what.

## Where the confirmed format lives

| option | verdict |
| --- | --- |
| each link agrees on a version, as `Hello` can | Not enough: frames are relayed, entries are stored and handed on, and a node may be rolled back afterwards |
| a number in each folder, of which peers take the greater | Lost: a site's word would count, or else two emptied hubs forget it |
| a field of the `Fleet` | Chosen: that is voted on, signed, and in every site's log before anything that depends on it. Up to format 8 its bytes do not change |

Each node copies the number into its folder's label, which older releases already check. A site node that learns of a format beyond its own stops only if a hub has signed that fleet, since a forged one must stop no node.
This release has one format to write, so the label is so far the only thing that asks.

A hub must know all nodes, and followers never speak to it. So the leader asks them every 2 s, and tells the hubs once for each connection and at each change. `NodeDirectory` does that around the endpoints,
so the simulator's messages and seeds stay as they were.

## The run

`lab/check/run upgrade` replaces the ingest token, revokes a leader's and a hub's certificates, and replaces the authority. It then restarts all eleven nodes three times: upgrade, rollback, upgrade. It adds a column in between, and
confirms at the end. The next release is a build whose format `lab/next-release` has raised by one. A request counts as refused unless it gets 200, its node is being restarted, or it is a hub's 503 for `after`, which the judges limit.
All runs had about 1,300 records/s on four crowded cores, and seed 1.

| run | result | cause |
| --- | --- | --- |
| 1 | no follower was listed | the calls went to the log's service instead of the new one |
| 2 | clients failed after `authority use` | the check's pooled connections kept the old `ca.pem` |
| 3 | the old release ran on, on an empty folder; 121 batches got 503 | see below |
| 4 | 3 of 44,529 requests were refused | a new leader refuses batches until its epoch has begun, which `ElectionWait` did not know |
| 5 | 2 of 56,080 were refused; all else held | one election of nine took over 4 s, under a load average of 110 on 32 cores. I did not run it again |
| 6 | passed: none of 38,568 was refused, at a load of 42 | [elections now begin in time](#why-elections-took-so-long) |

No run found a wrong answer, or a lost or doubled record.

**A dead thread stopped no site node.** Loading Ratis's `ExitUtils` replaces the JVM's handler of uncaught exceptions, and with exits disabled its own only logs. That had always been so, for the threads of the catalog and the cube too.
`RatisExits` puts the node's handler back for all threads but Ratis's.

**All refusals came in elections,** for about 2 s after each leader's end. Handing the lead over on SIGTERM would need a new Raft message past the `RollbackGuard`, and would not help after a kill, so I did not build it.
`ElectionWait` has the two other nodes keep a batch for up to 3.5 s, and forward a named one again. An unnamed one that was sent on to the old leader is still refused, since it may be saved.
In run 5 the other eight elections kept a batch for 2.0 to 3.3 s, so there is little margin. A longer wait is of no use to a producer that gives up after 4 or 5 s. 

`first_upgrade` walks the step from 0.1.0, and passed with 162,672 records. Two runs before that failed by the script's own slips: it declared every site cut off from the first one's upgrade on, and then lacked an import.

## Why elections took so long

The timeout is 1 to 2 s, yet elections took 2.0 to over 4 s. A follower in Ratis sleeps for a whole timeout, and only then looks whether the leader has been silent for that long. If not, it sleeps for another.
So it notices after one to two timeouts, and it skips a look altogether if it woke 300 ms late.

| option | verdict |
| --- | --- |
| Hand the lead over on SIGTERM | Not built. The run kills its nodes, as a crash does, and stopping them gently would have made it an easier test. It also breaks the second in which [a leader is sure of its lead](../bugs/0.1.0/deposed-leader-looks-fresh.md) |
| Shorter timeouts, or a timer that fires on time | Not built. A starved leader that is silent for 1.2 s would lose its lead, and each change of leader costs wide-area bytes |
| **Stand 1.05 s after the leader's connection has ended** | Chosen: `LeaderHangUpWatch`. A process that ends closes its sockets, and a starved one does not. The second follower stands 250 ms later, which avoids split votes |

In run 6 the nine elections kept a batch for 1.2 to 2.1 s, with a median of 1.45 s. A machine that loses its power closes no socket, so that election still takes up to 4 s.

A follower now also knows at once that its leader is gone, so it keeps a batch of a producer without a name too, which it used to send to the dead leader and then refuse. On SIGTERM a node finishes the batches that
it has (`RequestDrainer`), and tells the others that it has not taken their new ones. So a planned restart leaves no batch in doubt.

## One exit with 70, whose cause is not known

A node once exited with 70 as it started on an earlier release's folder, at a machine load of 300. Its log was not kept. Eight more starts of five nodes on such folders showed no exit, although their threads were starved at random
and their processes paused for up to 11 s. Reading left two suspects, and both stop a node without losing anything:

- `ElectionWatch` stops a node that Ratis makes the leader of a term that it has not won.
- A node that adopts a checkpoint closes Ratis, which waits only 3 s for its writer and then closes the file under it. The writer's failure stops the node. Ignoring it would let that writer go on beside the next run, so this stays.

## The package

The Debian package from `bin/release`, unpacked outside the checkout, ran every command of the tutorial as written, with an empty environment.

## Samples of stored formats

Pinning each codec's bytes needs a list of all codecs, which nothing keeps complete. So a sample is the whole folders of a small cluster, 65 and 112 kB, with the replies that its release gave. A standing query would have years of windows to make up, so
the test sets the nodes' clocks back with libfaketime. The samples have no flooded window, write-off or second site.
