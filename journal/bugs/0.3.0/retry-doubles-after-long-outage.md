# A retry counted twice after an outage of over ten minutes

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** A site lost its quorum for 10.5 minutes, with a batch in its leader's log. The sender tried every 2 s, and got 503
each time. Afterwards its 100 records were saved twice.

**Cause.** The log forgot a body ten minutes after its first try, and so did the node that knew of the failure. The later tries never
reached the log.

**Fix.** Both remember for a day, within the same bound of 200,000 bodies. That drops no honest batch, since a retry only ever takes over
a saved batch for which nobody got a 200.

| option | why not |
| --- | --- |
| Count only time in which the site served | A sender may know one node, which is cut off while the site serves |
| Let each refused try renew the memory | It is refused because it cannot reach the log |

**Cost.** A site with senders that have no name now usually holds all 200,000 digests: by the sizes in `RecentBodyDigests`, 18 MB of heap and
8 MB in each checkpoint. The log decides by that memory what it saves, so all three nodes must have the same rule. It therefore holds once
folder format 9 is confirmed, and in a log that has no fleet yet.

## A restart of the first node

A review of the argument below found that it did not cover a node that restarts. That node had known, and only forgot.

It now lists each such request in a file in shared memory, and strikes it out before it writes a 200. Whatever its next process finds there has failed. That includes a request that was still waiting
for the log when the node was killed, as when all three nodes are. It costs two writes of 16 bytes for each request, and no sync. A lock keeps a second process from reading a list that is still in use.

The data folder would not do. After a lost write or a restored backup, the list would name a request that has had its 200, and an honest equal batch would be dropped.

Tests: `UnnamedRetryTest.aRetryCountsOnceAlthoughItsFirstNodeHasRestarted`, which was expected to fail, and the four after it.

## What cannot be mended

In each case the site must save the body, since it may be an honest equal batch.

| case | why the site cannot know |
| --- | --- |
| The 200 was lost, or a proxy's client had given up | It sees just what it sees of two honest batches |
| The first node is dead or silent, or has rebooted | It may have stopped just before it wrote the 200, or just after. A note to its peers before the 200 only moves that moment. To wait for it would stop a sender for as long as one node is down, and stock senders then drop their batches |
| The sender builds its body anew | Nothing links the two. Equal lines in different bodies are common |
| The retry comes from another address | It looks like another server's equal batch. Giving that the older receipt would keep the counts, but would put its batch before its own earlier ones, and no promise covers it |
| 200,000 other bodies were saved since, or 16 equal ones under other mappings | The log does not learn which requests failed, so any bounded memory can forget one |

**Tests.** `UnnamedRetryTest.aRetryCountsOnceAfterAnOutageOfHours`, and the one after it for format 8.
