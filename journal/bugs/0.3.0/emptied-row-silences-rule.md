# An emptied row of a lookup silenced a rule

Area: clients and tests.

**Found by** an independent test of the clients.

**How it showed.** `domain NOT IN (SELECT name FROM known)` was final with no rows.

**Cause.** A spreadsheet writes an emptied row as `,`, which became a row of nulls.

**Fix.** Such a line is skipped, like a blank one. Release 0.2's uploads are read as before.

**Cost.** Such a file is 409 until the release is confirmed.

**Test.** `LookupTableTest.aRowThatASpreadsheetHasEmptiedIsSkipped`.
