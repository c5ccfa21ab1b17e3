# A shipper with many logs paused at its first start and at each rotation

Area: the shipper and formats.

**How it showed.** With 50 logs of 14 rotated files each, a first start sent nothing for 118 s. When 600 logs were rotated together, the shipper fell 25 s
behind. The lines of those times were booked late. The independent check of the shipper found both.

**Cause.** The shipper asks the site for up to four marks of each file of a new log, and sets one for each new file. It sent those requests one by one,
and each waits about 40 ms for the site's log.

**Fix.** After one request has found a node that answers, up to 64 go side by side, and fewer if they time out. One that gets no verdict is sent again. Rotated files that have not changed
for ten days are not asked for, since the site has forgotten their marks.

**Runs,** with the whole cluster on the shipper's two cores. The rotation of 600 logs cost 3 s and no late line. A first start took 9 s with 10 logs, and 30 s with
200, which had not ended after 230 s before. A round of 64 took 600 ms while the JVMs were cold, and later 100 ms.

**What failed.** At first a node that was paused during such a round got the next request too, and so kept the shipper for over 10 s. The independent attempt to
break the fix found that. The shipper now goes on to the next node.

**Not chosen.** Asking only for a log's newest files, or sending before the answers are in, would be quicker still. But a lost state could then go unnoticed,
or be noticed only after lines were sent.

**Cost.** Up to 64 connections to one node for a moment. The lines of a first start's wait can still be late, which `ManyLogsTest` shows as an expected failure.

**Tests.** `ManyLogsTest`, `CourierTest.itAlsoLeavesANode…`, and `SiteClientTest.requestsThatAreSentTogetherDoNotWaitForAPausedNode`.
