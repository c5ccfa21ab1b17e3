# A mended layout did not apply to kept lines

Area: the shipper and formats.

**Found** by an independent test of [the fix for headers](fields-lines-confused.md). Lines stayed bad for good, or were saved with two counts swapped.

**Cause.** The format's own names were stored before the lines as if the log had had them, and so overrode the mended ones.

**Fix.** Only headers that were read are stored. A `#Fields` line without names comes first, and cancels those of the lines that were kept earlier.

**Test.** `FieldsHeaderTest.keptLinesWithoutAHeaderAreReadByTheMendedLayout`.
