# Eleven slow readers of long rows stopped a hub

Area: floods and overload.

**How it showed.** 10,000 paths of 8,000 letters, and readers who took `?limit=10000` slowly. The eleventh ended the hub with
`OutOfMemoryError`. The independent check of security found it.

**Cause.** A page was rendered 10,000 rows at a time, however long, and held while the socket was waited for.

**Fix.** `Rows.portion` gives rows up to 512 KB of keys, from memory, from a stored final or from a cursor's files. Pages
and scrapes are made from portions. `RowText` also ends a part at 1 MB of text, since JSON's escapes can take six times as much.

**Cost.** Not measured. Short rows are now rendered 2,048 at a time.

**Test.** `RowTextTest`.
