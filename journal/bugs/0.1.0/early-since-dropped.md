# Sites dropped totals that an absent hub still needed

Area: expiry and clocks.

**How it showed.** While a hub is away, the other has the only copy of new finals, so the sites keep what those were made from. They did
not for a query whose `since` lay far back. If the other hub then lost its disk, those finals were 410. It was a listed known
issue.

**Cause.** There were two. A site kept nothing from over `retention.finals` and a day ago, but a final is kept from when its query was
added. And a site went by what the absent hub had last asked for, which knew nothing of a query that was added later.

**Fix.** `HubNeeds` looks at the site's own catalog. It keeps every window of a query that was added after the absent hub last spoke,
and of one whose finals have not yet expired by that rule.

**Cost.** While a hub is away, sites keep the totals of such a query back to its `since`. No format changes.

**Tests.** `HubNeedsTest.whatAnAbsentHubNeedsForAQueryWithAnEarlySinceIsKept` shows the first cause. The second was found by reading, and
no test shows it yet: `LongAbsenceTest.totalsStayForAQueryWithAnEarlySinceThatAnAbsentHubHasNotHeardOf` runs that case, but passes without the fix too.
