# Do the tests fail without their fixes?

Area: tests and the lab.

Many tests of 0.3.0's fixes were written with the fix, and never run without it. Running them on the commit before does not tell, since most do not compile there.
So each fix was undone by hand in a scratch copy, by its deciding line, and its test was run.

## Crashes, hangs and security

On 67058010, with all but the last two undone at once. Every test failed.

| undone | test |
| --- | --- |
| The gate checks no table or function | `StatementGateTest` |
| A tree's size leaves out its texts | `RefusalsTest` |
| Large statements take no turns and no memory | `LargeStatementsTest`, `LimitsTest` |
| Decompressors have no budget | `HeapTest` |
| Partitions have no budget | `KafkaSourceTest` |
| A sorted file is judged by its plain length | `SegmentSorterTest` |
| One token may take every place | `DuckDbPoolTest`, `LimitsTest`, `ScopedTokenTest` |
| A revoked token's connection stays | `HttpLimitsTest` |
| `init` makes a lost `ca.pem` again | `ProvisioningTest` |
| The authority's steps go by the file alone | `GrowingFleetTest` |
| nginx's error lines are not skipped | `FormatResolverTest` |
| A 409 does not make the producer send lines | `BinaryDestinationTest` |
| An edit that changes nothing waits for sites | `HubRemovalTest` |
| A rejected record that is too large is tried as it is | `KafkaSourceTest` |
| A member that has moved says nothing | `KafkaSourceTest` |

The share of exports had no test at a node until this check.

## The alerts

An independent test did the same for these. It did not undo `MissedFinalsFollower`.

| bug | undone | what fails |
| --- | --- | --- |
| late-windows-restart-for | a late window does not move `since` | `AnswerOrderTest`, `RuleStateTest.theWaitDoesNotRun…` |
| the same | runs are dropped | `AnswerOrderTest` |
| the same | a late page does not last | `AlertOutboxTest.aPageForAWindowThatCameLate…` |
| for-outlasts-clean-windows | an older clean window is ignored | `RuleStateTest.aRowThatIsTrueOnlyAsEachWindowBeginsDoesNotKeepAPageFromEnding`. The other named test, `aRowThatIsTrueOnlyAsEachWindowBeginsNeverOutlastsTheWait`, passes |
| ratio-rule-with-lookup-is-silent | a product is unknown | `RuleTraitsTest`, 7 cases |
| rule-added-in-outage-never-fires | the fix | `WholeAnswersTest.aQueryThatIsAdded…` |
| distinct-rule-silent-in-flood | HAVING is never sure | `SureRowsTest`, 13 |
| percentile-rule-waits-for-final | no ends | `SureRowsTest`, 6 |
| low-traffic-rule-pages-falsely | coalesce is steady | `RuleTraitsTest`, 6 |
| rule-merges-its-groups | hidden groups; stars | `RuleTraitsTest`, 6; 4 |
| returning-hub-ends-live-page | the fix | `AlertOutboxTest.norDoesAHubThatComesBack…` |
| refused-end-is-never-sent-again | the fix | `AlertOutboxTest.aRefusedEndGoesAgain…` |
| hubs apart revive; end a page | the fix | 6; 1 of the hub's alert tests |
| equal rows; true of no records | the fix | 3; 1 of the hub's alert tests |
