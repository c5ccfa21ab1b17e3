# `count(bytes)` was 410 once the records had expired

Area: SQL.

**How it showed.** An independent test of the site asked 19 questions before and after the expiry. The two that count a measure's values became 410.

**Cause.** Such a count is a filter on a measure, and the roll-up serves only filters on its keys. It does keep each measure's count of nulls.

**Fix.** `NullTestCount` recognises a count whose filter only asks whether a measure is null, beside tests of keys. `ViewDerivation` takes it from the counts of records and nulls. Nothing stored changes.
A null test of a measure in WHERE, under OR, or on two measures at once is still a filter on a column that the roll-up lacks.

**Test.** `ViewDerivationTest.aMeasuresValuesAndNullsAreCountedFromItsCountOfNulls`.
