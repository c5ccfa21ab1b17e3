# Three limits had no share for each token

Area: security.

**Found by** reading the code for everything that is limited.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| A search for log lines lacked a site while another token's slow searches ran | A site ran all searches in one queue | `ListingLane` runs two at a time, and one for each token | A second search may hold another sixteenth of the heap |
| One token's 32 expressions made the hub work out everybody else's, so more keys crossed the links | They were counted for all tokens together | `OwnerShare`, as for the catalog's other limits | The sites may work out 43 |
| An answer that two tokens paged counted against the first, as long as the second went on | Pins, rows and files of keys were shared, and charged to whoever came first | Each token has its own | Such an answer is counted and written once for each token. A cursor into an open answer is 410 with another token |

**Passed over.** Moving the charge to the second token when the first stops would write nothing twice. But that token could then exceed its share, since
a cursor may not be refused once it is given. `SharedCapacity` could have divided the searches, but it blocks a thread, and the simulator has only one.

**Tests.** `RecordListerTest.aTokensSearchesWaitForEachOtherButHoldUpNoOtherTokens`, `ConditionBudgetTest.aTokenThatTakesAllTheExpressionsThatItCanLeavesSomeForTheNext`
and `PinnedAnswerWriterTest.aTokenThatHasStoppedPagingPaysNothingForAnotherThatGoesOn`.
