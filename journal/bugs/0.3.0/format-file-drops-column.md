# A slip in a format file made a column null in every record

Area: clients and tests.

**Found** by an independent test of the formats. `$bytes_sent`, a wrong name or a comment behind the line gave no warning.

**Cause.** A source that the layout lacks was dropped, which only stock formats need.

**Fix.** A column of the user's own must have a field or a `default`. A comment behind a column is refused.

**Test.** `FormatResolverTest.aColumnOfYourOwnThatCouldNeverHaveAValueIsRefused`.
