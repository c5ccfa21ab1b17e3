# Optional columns let any line with a time count as a request

Area: clients and tests.

**Found** by an independent test of the formats. With four of them, 90 of 90 messages of an application were saved.

**Cause.** They were left out of the columns that a line lacks, but not out of all columns.

**Fix.** Both counts leave them out.

**Test.** `FormatResolverTest.optionalColumnsDoNotLetALineOfAnotherLayoutPass`.
