# The shipper's lease passed unread files

Area: the shipper and formats.

**Found** by an independent test of the shipper. Finals were 150, 0, 0 and 3,850 for 1,000 each after a gzip log went to `olddir`, and as wrong after a copy without times.

**Cause.** A compressed log did not count as one that may go on, and only each log's first unfinished file was looked at. A line from a clock that was ahead moved the lease too.

**Fix.** [Every file that may have unread lines counts](../../decisions/lease-moves-on-proof.md). A look peeks at each of them.

**Test.** `LeaseTest`.
