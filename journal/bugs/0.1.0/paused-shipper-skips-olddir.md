# A paused shipper skipped a whole rotated file

Area: the shipper and formats.

**How it showed.** With `copytruncate` and an `olddir` that the shipper did not know yet, an empty log was filled, copied and emptied while the shipper
was paused. Those lines were never sent, without a word. The independent check of the clients found it.

**Cause.** The shipper searched for such a copy only at its start, or if the log's inode had changed.

**Fix.** It searches whenever a log of which it has read no record has been changed. As at a start, a file that only its name ties to the log makes it refuse.

The independent attempt to break that lost the same lines with logrotate's `extension`, so names like `access.1.log` count too.

**Cost.** One search of the log's folder after each rotation. At first that was one for each log, and with 200 logs in a folder the shipper stood
still for 72 s, as the independent attempt to break the fix found. The logs of one look now share a listing.

**Test.** `EasilyMissedLinesTest.theOperatorDecidesIfAnEmptyLogIsFilledAndCopiedAndEmptiedBetweenTwoLooks`.
