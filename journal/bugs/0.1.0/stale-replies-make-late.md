# Old failures used up the shipper's turns at nodes that served

Area: the shipper and formats.

**How it showed.** A site was paused for two minutes, and two nodes were resumed. The shipper sent them nothing for 30 s, so 15,200 of 20,800 lines were
booked late. The independent check of the clients found it. It came with [the fix for paused nodes](shipper-waits-at-paused-node.md).

**Cause.** The request that had been left under way at a node failed when the node resumed. The next turn at that node returned that failure, and sent nothing.

**Fix.** Only a verdict is taken from such a request. After a failure, the same turn sends anew.

**Cost.** None known.

**Test.** `SiteClientTest.aRequestThatFailedWhileOtherNodesWereTriedDoesNotUseUpThisNodesTurn`.
