# A line whose last field was empty was rejected

Area: clients and tests.

**Found** by an independent test of the formats.

**Cause.** White space was stripped from the line's end, and with it the last tab.

**Fix.** The tab counts if a header or the format names that many fields.

**Test.** `FieldsHeaderTest.aTabAtTheEndMayStandBeforeAnEmptyFieldOrAfterTheLast`.
