# One full disk, and two

Area: ingest and the site's log.

**The problem.** A fault check filled one node's disk for 50 s. All three nodes answered 507, as was then intended: going
on without that node would only fill the other two. But disks also fill for reasons of their own, and two of three suffice.
Worse, sealing went on, so 234,840 punctual records that were retried throughout were booked late.

**What was chosen.** One full node steps aside: its gate admits nobody, and its own requests are refused, so a leader
loses its quorum and another is elected. That needs no write, so it works with no byte left, and the node still answers
its peers' questions. With two full, the site refuses records, and the seals treat that as a lost quorum.

| option | why not |
| --- | --- |
| Stop Ratis on the full node | Its port also serves the status, so a peer whose machine restarts could not learn its floor. |
| Every full node steps aside | Equal disks fill together. There would be no quorum to shorten the retention or expire anything. |
| Hold the seal, and nothing else | Records expire only in a seal, so the disks would stay full for ever. `Expire` moves the horizon alone. |

## With real ENOSPC

Each node had a 200 MB tmpfs, and three named producers each sent 100 records every 100 ms. `cat /dev/zero` refilled the
disk every second for 40 s. One run each, on a busy machine:

| full | longest pause in receipts | late records | serving after room was made |
| --- | --- | --- | --- |
| a follower, also killed and started while full | 0.3 s | 0 of 73,900 | 1.1 s |
| the leader | 2.7 s | 0 of 130,300 | 1.6 s |
| the leader and a follower | 42.3 s | 0 of 37,500 | 1.8 s |

All three nodes then exported as many records as had been sent, and the finals agreed. The code before this change passed
the same three runs, because a write failed and the node left the log. So they show only that ENOSPC is still survived. The
defect needs a node that stays in the log on its reserve, which `FullDiskTest` pretends.

**Known gap.** A node whose write failed before it could step aside, or that starts with no byte left, does not answer its
peers. If another node's machine restarts meanwhile, the site waits until there is room.
