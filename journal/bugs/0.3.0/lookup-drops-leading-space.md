# A lookup lost the space at the start of a line

Area: SQL.

**Found by** an independent test of the SQL.

**How it showed.** The keys `a` and ` a` both became `a`, so a join counted each record twice.

**Cause.** Jackson's `SKIP_EMPTY_LINES` also drops the spaces that begin a line.

**Fix.** `LookupCsv` skips blank lines itself. An upload stores its file and its types, and is read again at each use. Read anew, an old upload with ` 5` in a column of numbers
would fail, and a standing query's lookup would change. So an upload with such a line now ends in a flag, and one without it is read as before.

Release 0.2 ignores the flag. An independent test of the upgrade showed that its hub then made other finals than a new one. So such a file is 409 until the release is confirmed.

**Cost.** That refusal, which quotes around the value avoid. An earlier upload must be repeated.

**Tests.** `LookupTableTest.aSpaceAtTheStartOfALineIsPartOfItsValue`, `aLineThatBeginsWithASpaceWaitsForTheReleaseToBeConfirmed` and `anUploadOfTheLastReleaseKeepsItsMeaning`.
