# After one outage the shipper waited 70 s at a paused node in the next

Area: the shipper and formats.

**How it showed.** Two nodes were paused for 45 s, resumed, and later paused again. The shipper stayed at one for 69.5 s while the site served, and 11,600
lines were booked late. The independent check of the clients found it.

**Cause.** A request that took long earned its node [a longer wait](shipper-waits-at-paused-node.md), as a sign of a slow way. That also counted a pause that ended
in a 503, and was kept until the node's next turn, however much later.

**Fix.** A 503 earns nothing, and only the node that judged a batch keeps its longer wait for the next.

**Cost.** On a slow way, the other nodes' waits are learnt anew when the shipper turns to them.

**Test.** `SiteClientTest.aRequestThatEndedLateEarnsNoLongerWaitOnceAnotherNodeHasTakenTheBatch`.
