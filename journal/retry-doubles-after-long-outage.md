# A retry counted twice after an outage of over ten minutes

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

## What cannot be mended

A retry still counts twice if the node that took the first request was killed or stays silent, or if a 200 was sent and lost. In the last
case the site sees exactly what it sees of two honest, equal batches, and must save both. In the first two, only that node knows which it
was. To wait for it would stop a sender for as long as one node is down, and stock senders then drop their batches. The contract says that a
body is saved in doubt.

**Tests.** `UnnamedRetryTest.aRetryCountsOnceAfterAnOutageOfHours`, and the one after it for format 8.
