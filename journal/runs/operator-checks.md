# Following the documents, exactly and with one slip

Area: tests and the lab.

Tests that we write ourselves share our assumptions. So after the mends for [identity](../decisions/identity.md), [the log](../decisions/log-identity.md)
and [the fleet](../decisions/fleet.md), the procedures were followed independently, from the documents alone and under traffic. Each check
had a harness of its own, recomputed the truth from its receipts, and showed that it caught doctored records.

| check | commits | runs | records | finals | found |
| --- | --- | ---: | ---: | ---: | --- |
| first | 5a0e500 to 490f472 | 44 | 1.70 million | 1,176 | 10 defects, of which one destroyed records |
| second | 662c326 | 24 | 1.49 million | 867 | 4 defects, of which one gave two finals |
| third | 98afdc6 | 20 | 33.3 million | 1,359 | 8 defects, of which one lost lines in the shipper |

## What they found, and what we had got wrong

**Our own advice destroyed records.** A site that was started on old copies is refused by the hubs, and the status said to start
it on its own folders. Done one node at a time, each right folder met two wrong ones, counted as the fork, and was cut back:
3,300 records with receipts were gone from all three disks. We had let the newer history win, as Raft does. But only an
operator can say that records are to be given up, so a fork is now kept until a loss has been accepted.

**One hub knew, and did not tell the other.** A site was restored while a hub was down. That hub came back, saw nothing wrong, and
made four finals without the lost records. The hubs now exchange how far they have heard each log. The second check then
stopped the hub that knew, too. That case is now [closed for copied folders](../decisions/data-loss.md). A snapshot looks just like a power cut
at the site, and waiting after every power cut would make finals need both hubs.

**"Differs from the last file" is not enough.** A node that had missed two edits and was then given the first undid the second.
Replaced values are now remembered.

**A wait in a check hid a defect.** A follower's export could lack a batch that had just got its receipt, and the first check
waited 5 s for that to pass. A review of the check refused the wait, and the second check lost a batch that way by following
the runbook. An export now catches up with the leader first.

**Equal lines are not equal files.** With two or three distinct lines a second and several rotations a second, the shipper took
short files for copies, and lost up to 682 of 7,347 lines ([shipper.md](../decisions/shipper.md)). On 34f4384 the same 14 logs were
shipped again, and 13 were exact, some after refusals and `--when-unsure=send`. One, with two distinct lines, compression and
kills, had 2 of 7,311 lines replaced by others. Two files can agree on every sampled line and differ between them, and a test
of that case miscounted in the same way. So the first 8 KiB of a log that repeats its lines are now sampled whole, and all 14 logs were then exact.

Most others were wrong exit codes, misleading messages and gaps in the documents. The last of them were mended later:
see [hub-membership.md](../decisions/hub-membership.md), [data-loss.md](../decisions/data-loss.md) and [node-faults.md](../decisions/node-faults.md).

The three checks hardly tried bounds, thin links or wrong clocks.

## A fourth check

It was of 440f5b4, and tried what was new by then: regions, moves, expiry during an absence, the catalog's limits, resent batches, a leader
without a way, and thin links. In 21 clusters it checked 3.96 million records, 2,599 finals and 3.6 million bounds. Nothing was lost, doubled or wrong.

- With both hubs' disks lost, a hub served for 6 s without 249 of 322 queries. Its 8 s of patience had run out while a site's catalog was
  still crossing. It now waits for that.
- A message and two steps of the documents were misleading, and are corrected.
- **Open:** an emptied hub is healthy for 4 to 9 s before it has copied recent finals, and shows those windows as not final. For 3 or 4 s after a
  restart, a hub shows its stored open answers, which can be over 15 s old, with no site missing.

## The older check, repeated

`lab/check/all --seed 31` on d3a9050, on four virtual machines with two runs at a time, passed 20 of 22 scenarios.

- `blackout` had an answer 15.6 s stale. A hub holds a wide answer until 13.5 s after it hears a returning site, and that was 2.2 s
  after the site had begun to serve. The hold now counts from 2 s earlier, and seed 31 passed with 5.4 s.
- `years` failed because the check wanted a window without sites to be final at once, which the contract now forbids. Its
  replacement, which was reviewed independently, also forbids any final before its end. That found the same fault in a
  site's own answers, in `years` and in `blackout` with seed 32. Both passed after the mend.

## On separate machines

Seven virtual machines of two cores ran one site, a spare machine, two hubs and a client, for eight minutes. 8bdda94 and
490f472 ran side by side on the same disks, so that the old commit shows that the faults bite. Three named producers sent
2,400 records a second to each, and retried in order.

1. A node's folder is copied to the spare machine, and the node runs there.
2. A second node is killed, and 12 s later the other two.
3. The first starts again on its old machine and folder, where its old hint still is, together with the second. The third
   follows 33 s later.
4. Two site nodes' disks are filled for 60 s each, one after the other, and then a hub's for 120 s. Each commit had its
   leader on one of the two.

| | 8bdda94 | 490f472 |
| --- | ---: | ---: |
| records with a receipt | 1,176,600 | 1,176,600 |
| lost, at each node | **28,800** | 0 |
| saved twice | 0 | 0 |
| punctual, but booked late | **336,600** | 0 |
| wrong finals, of 100 | **2** | 0 |
| pause in receipts after the move back | 10 s | 44 s, until the third node ran |
| pause in receipts for each full site disk | 60 s | under 3 s |

The full hub answered 503 with the reason, and served again within a second of having room.

The run also found that an export from time 0 had become 410 on a site that was minutes old, which is mended. For 490f472 the
records were therefore counted with a later `from`: each node had 1,176,600, all different.

That script was not kept, so it was written again as `lab/drill moves`, which fills all three site disks in turn. On seven
virtual machines of two cores, one commit after the other:

| | 8bdda94 | 5254b35 |
| --- | ---: | ---: |
| records with a receipt | 905,400 | 907,200 |
| lost, at each node | **28,600** | 0 |
| saved twice | 0 | 0 |
| punctual, but booked late | **260,000** | 0 |
| wrong finals | **2** of 66 | 0 of 76 |
