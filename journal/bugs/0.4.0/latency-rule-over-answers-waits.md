# A rule on a maximum, a mean or a percentile of answers paged only after its window

Area: the hub.

**Found** by an independent test of the clients (`latency-rule-over-answers-waits`).

**How it showed.** `max(top) > 100000` over `answers.latency` paged after 33 s. The same limit on the records paged after 3 s.

**Cause.** The cutter knew only that such a column is no total, and took it for a value that one record can change at will.

**Fix.** A source's column carries its `ValueTrend`, and its stand-in is an aggregate of that kind. The cut stores the trend in a member that 0.4.0 ignores.
If an edit of the source changes it, the rule waits for complete windows again, so that no edit has to be refused.

**A second cause** kept the script failing. In a window that is not exact, as any open one with a percentile is, such a value was taken to be possibly null, and so gave no lower bound.
An extreme, a mean or a percentile that has a value and a lower bound now counts as surely there.

**Not changed.** A value that the source computes from several aggregates, a value of a source that reads answers itself, and `min` of minima across windows still wait.

**Tests.** `DerivedCutTest.aRuleWaitsForCompleteWindowsIfAnOpenOneOrAMissingSiteCanMakeItTrue`, whose row for `max(mean) > 100` expected the wait, and
`EditedRulesTest.rulesOnAMaximumAndAPercentileOfAnswersPageWhileTheirWindowIsOpen` and `aRuleOnAMaximumWaitsForCompleteWindowsOnceItsSourceHasAMinimumInThatPlace`.
