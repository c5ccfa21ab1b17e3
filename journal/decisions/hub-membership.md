# When a hub may serve, and what a removed hub can still do

Area: the hub.

Checks of our procedures found a hub that was healthy on an empty disk although it had heard nobody, a removed hub that was
never told, and a restarted hub that named no site as missing. [The fleet](fleet.md) had left three more cases open.
`HubMembershipTest` has each. None of the rejected options below was built: each fails on a case, not on a number.

## A hub that hears nobody

| option | what it costs |
| --- | --- |
| Serve after 8 s, as before | An empty disk gives 404 for acknowledged queries. An old one shows deleted queries, and answers that regress |
| Wait only on an empty disk | The old disk stays wrong |
| Always wait | A hub that restarts while cut off withholds finals that it has |
| **Wait unless a hint shows the disk to be current** | Chosen. After a reboot the hub waits for one other node |

Site nodes already keep such a hint in shared memory. The hub's is the marker of its newest write. It is kept only once the
hub has caught up, or a second restart would vouch for an old disk. The 8 s now run from the first node that is heard.

## Removing a hub that still runs

Intersecting quorums would close it: a removal needs more than half of the sites, and a hub without its peer makes finals
only while it hears at least half. But take three sites, of which one hub hears one and the other two. If the second hub and
its two sites are dead, the first must make finals for queries about its one site, and must be able to remove the dead hub.
Any two quorums that always meet forbid one or the other, and we promise both.

So we looked at what a hidden hub needs. A final needs a seal from each of its sites, and a site that has stored the removal
sends that hub nothing. So once all sites have stored it, the hidden hub is harmless, and until then edits of sites wait.
That costs neither promise, since a lost site can be written off.

One kind of final needed no site: that of a query which rules all of them out, such as one about a site that is yet to be
added. A hub took the time for it from the last seal that it had heard, plus the time since. Without its peer it now takes
only the seal.

A write-off cannot wait for its site. That case remains, and a test shows why: the remaining hub receives the same bytes
whether the other hub and that site are dead or hidden.

The test of a hidden hub that is heard again found a bug that we had not looked for. On discarding its finals, a hub told its
open streams that their query was deleted. It now only disconnects them.

## A later `since`

We could have refused it only while some query has an open window between the two times. But queries can be added at either
hub while the hubs agree, so both would have had to hold those back too. Whether the site has ever reported is one fact, which each
hub has on its disk. The price is that a site whose nodes have run can no longer be postponed.

## How long a site has been silent

A hub stores the time of each site's last frame, once a second. Calling every site silent that has not spoken since the start
needs no storage, but would name a site after 8 s in place of 15.
