# An nginx list shifted fields

Area: the shipper and formats.

**Found** by an independent test of the shipper. With commas between the variables, bytes were 0 for 512.

**Cause.** Lists were matched greedily in both readings, so no doubt showed.

**Fix.** A list is lazy too where the layout uses its separator. Such a line is now kept, and does not count. Making every list lazy was tried first, and refused sound lines.

**Test.** `NginxFormatTest.aLineWhoseListsOrHostCouldEndInTwoPlacesIsNotGuessedAt`.
