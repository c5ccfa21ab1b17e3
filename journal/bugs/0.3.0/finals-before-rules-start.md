# A rule never saw the first finals after a hub's start

Area: alerts.

**How it showed.** In an independent test of alerts, both hubs were killed, and one came back on saturated cores. Rules without `for` paged for none of 15 incidents of the outage. It was seen once, and a smaller case passed.

**Cause,** by the code. A rule is given the newest final and all that follows. But the hub can make finals of its backlog before the rules have their first turn, above all if it stalls just then.

**Fix.** The hub notes the oldest final that it has made since its start, and a rule begins there. Finals up to the newest that was copied are left out, since the other hub has judged them.

**Test.** `AlertingTest.aHubPagesForFinalsThatItMadeBeforeItsRulesHadTheirFirstTurn`. The stall itself was not reproduced.
