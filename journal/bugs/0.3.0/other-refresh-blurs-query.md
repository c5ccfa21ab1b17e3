# Another query's `refresh` made open answers inexact

Area: SQL.

**Found by** an independent test of the hubs.

**How it showed.** Somebody added a count with `refresh: 1s`. A query with two reads, one of which had the same view, was then inexact in 18 of 31 answers.

**Cause.** A site timed each view alone, so the parts were at one position for only one second in five.

**Fix.** When a view is reported, the other views of its queries are reported from the same cut (`SiblingViews`). One that has been slowed is left alone.

**Options.** The hub could show the last answer whose parts agreed. But it evaluates open windows only for readers, so it often has none, and refreshes of 3 s and 5 s agree only every 15 s.
Giving such parts views of their own would send the same totals twice.

**Cost.** All views of a query are reported as often as the most frequent of them, while the link has room.

**Test.** `WholeAnswersTest.anotherQuerysRefreshLeavesOpenAnswersExact`.
