# Upgrading node by node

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

No run found a wrong answer, or a lost or doubled record.

**A dead thread stopped no site node.** Loading Ratis's `ExitUtils` replaces the JVM's handler of uncaught exceptions, and with exits disabled its own only logs. That had always been so, for the threads of the catalog and the cube too.
`RatisExits` puts the node's handler back for all threads but Ratis's.

**All refusals came in elections,** for about 2 s after each leader's end. Handing the lead over on SIGTERM would need a new Raft message past the `RollbackGuard`, and would not help after a kill, so I did not build it.
`ElectionWait` has the two other nodes keep a batch for up to 3.5 s, and forward a named one again. An unnamed one that was sent on to the old leader is still refused, since it may be saved.
In run 5 the other eight elections kept a batch for 2.0 to 3.3 s, so there is little margin. A longer wait is of no use to a producer that gives up after 4 or 5 s. The hand-over is the next thing to try.

`first_upgrade` walks the step from 0.1.0, and passed with 162,672 records. Two runs before that failed by the script's own slips: it declared every site cut off from the first one's upgrade on, and then lacked an import.

## Samples of stored formats

Pinning each codec's bytes needs a list of all codecs, which nothing keeps complete. So a sample is the whole folders of a small cluster, 65 and 112 kB, with the replies that its release gave. A standing query would have years of windows to make up, so
the test sets the nodes' clocks back with libfaketime. The samples have no flooded window, write-off or second site.
