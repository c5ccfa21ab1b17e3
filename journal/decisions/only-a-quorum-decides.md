# Only a quorum decides, and a lost quorum makes a new cluster

Area: the fleet.

**The problem.** The hubs could vote in place of any sites that were being written off. Two expected-failure tests showed what that *override* cost:
if what was given up still ran, both sides had a quorum, and their finals differed. A rebooted hub could also trust no quorum, so it waited for every site.
[Each refusal tried before](../bugs/0.3.0/refusals-that-were-tried.md) kept the override, and so had to distrust sound quorums.

**The decision.** A write-off needs a true quorum, but for one of two sites. After a greater loss, `skycube refound` gives the survivors a new cluster id and new secrets.
What was given up then cannot link, so the old assumption that it stays stopped holds by construction. An independent review proposed this, after etcd's recovery from a lost quorum.

## How the survivors get their new fleet

| option | why not, or why |
| --- | --- |
| An offline tool rewrites the fleet in each hub's store and each site's log | Each folder may have another version, and no single one has all claims. It would be a second way to write a log, beside Raft |
| A command on each machine relabels the folder | 900 more commands at 300 sites, and a backup from before would be refused as foreign |
| **`ca.pem` names the former cluster and what was given up, and the hubs hold an ordinary vote** | Every node gets that file anyway. A node relabels its folder at its next start, under the lock that it always takes |

The vote is the old override with every survivor taking part, so it gathers claims, accepted proposals and catalogs by the code that every change uses.
Only the first hub by name proposes it, since the other cannot end that vote and would displace a slow one.

The command changes only the secrets folder, and the write of `ca.pem` decides. The new id is a digest of the old one and the names given up, so a repetition gives the same id.
A hub's hint in shared memory is filed under the cluster's id. It has to be moved, or each refounding would look like a reboot and make the waiting windows 410.

## What the model showed

`votes.pml` was changed first. All that an override of one of two sites gives up now runs on, which the earlier model did not allow.

| case | result | states |
| --- | --- | ---: |
| three sites, a reboot, refounding allowed | holds | 6,352,004 |
| four sites, and a rebooted hub waits only for a quorum | holds | 93,044,119 |
| four sites, one of which forgets its votes | holds | 3,745,688 |
| three sites, one of which forgets its votes | fails | |
| the old override, with a hub that waits only for a quorum | fails | |
| refounding with the same secrets | fails | |

Four sites with both a reboot and a forgetful site were not searched. `MissedChangeTest` has one such history.

We expected two more cases to hold, and they did not. In both an operator gives up every node that knows of an earlier write-off: by overriding each of two sites in turn from opposite sides,
or by refounding from a minority that missed it. The side that remains then makes a final with a site that the other had left out. Nothing that it can hear tells it otherwise, so both are stated limits.

## The wait after both hubs' reboot

From four voters on, a quorum's empty claim now shows that no change was missed. It needs format 10, since a hub of release 0.3 can still override.
With three voters one restored site defeats a quorum, so the wait stays there.

It also stays while a vote is open. We first meant to let such a hub end a vote with a quorum. But it may have shown answers by the old region, having heard a quorum without an accepted move,
and a ballot with other voters would then have to adopt that move. Dropping it on the hub's own word would let the two hubs decide differently.

## Witnesses in a fleet of two or three

A site that goes back to a snapshot forgets what it witnessed, so with one more witness that had missed the first history it completed a quorum of two for the second.
Now a hub that does not hear the other needs every witness, and two sites witness each other.

The first version counted the other hub as heard once its link was up. A new test with two sites then got a second final in the very turn in which that hub returned, before its own final was copied.
So it counts only once its finals have been copied.

## What it costs

- Losing half of the sites, or the only one, takes a restart of every survivor, and new tokens. With four or five sites, two lost ones are enough for that.
- Two or three sites make no final while both a hub and a site are away. Finals over the whole fleet waited then anyway.
- Two sites now send the witnesses' messages that three always did. One stolen key of two sites can get the other site refused.

## Also mended

`accept-loss` looked only at the hub that was asked. Each hub now tells the other which logs it refuses, in a field that release 0.3 ignores.

The simulator's judge excused a missing site for as long as a vote on its region stayed open, even for ever. The excuse now ends once both hubs and enough voters have been in reach for 20 s.
