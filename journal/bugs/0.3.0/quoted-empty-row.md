# A quoted empty row of a lookup silenced a rule

Area: SQL.

**Found by** an independent test of [the fix for emptied rows](emptied-row-silences-rule.md).

**How it showed.** In a file that quotes every field, the emptied row is `"",""`. It became a row of nulls, so `NOT IN` was final with no rows.

**Cause.** Emptied rows were recognised in the raw text, in two places, and neither knew quotes.

**Fix.** A row is skipped if the CSV parser finds no value in it. An upload waits for the release to be confirmed if release 0.2's reader counts other rows in it.

**Cost.** An upload is parsed twice. A lookup of one column can no longer hold a null, which `""` used to be.

**Test.** `LookupTableTest.aRowWhoseEmptyFieldsAreQuotedIsSkipped`.
