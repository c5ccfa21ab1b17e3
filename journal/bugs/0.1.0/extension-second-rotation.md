# The shipper lost a copy that had been rotated twice

Area: the shipper and formats.

**How it showed.** With `copytruncate` and `extension`, the shipper stopped while the log was empty. The log was filled and rotated, and rotated
again while empty. The lines in `access.2.log` were never sent, without a word. The independent check of the clients found it.

**Cause.** The search by name took only the counters 0 and 1, to keep out neighbouring logs that are named after a port.

**Fix.** It takes counters of up to three digits. Files that are older than the shipper's last look stay out, as before.

**Cost.** A new neighbour such as `access.443.log` can make the shipper stop and ask, if it appears while nothing of the log can be found.

**Test.** `EasilyMissedLinesTest.theOperatorDecidesIfAnEmptyLogIsFilledAndCopiedAndEmptiedBetweenTwoLooks`.
