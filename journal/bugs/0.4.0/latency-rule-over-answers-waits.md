# A rule on a maximum, a mean or a percentile of answers paged only after its window

Area: the hub.

**Found** by an independent test of the clients (`latency-rule-over-answers-waits`).

**How it showed.** `max(top) > 100000` over `answers.latency` paged after 33 s. The same limit on the records paged after 3 s.

**Cause.** The cutter knew only that such a column is no total, and took it for a value that one record can change at will.

**Fix.** A source's column carries its `ValueTrend`, and its stand-in is an aggregate of that kind. The cut stores the trend in a member that 0.4.0 ignores.
If an edit of the source changes it, the rule waits for complete windows again, so that no edit has to be refused.

**Not changed.** A value that the source computes from several aggregates, a value of a source that reads answers itself, and `min` of minima across windows still wait.
So does any rule on such a value while the source has unlisted rows.

**Tests.** `DerivedCutTest.aRuleWaitsForCompleteWindowsIfAnOpenOneOrAMissingSiteCanMakeItTrue`, whose row for `max(mean) > 100` expected the wait, and
`EditedRulesTest.aRuleOnAMaximumWaitsForCompleteWindowsOnceItsSourceHasAMinimumInThatPlace`.
