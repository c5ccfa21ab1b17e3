# A record file that could not be read was never repaired

Area: clients and tests.

**Found** by reading, in an independent test of storage.

**Cause.** With a sound copy in hand, the repair read the old file's head to choose between overwriting and replacing it. A lasting read error failed every try. An overwrite was not read back either.

**Fix.** A file that cannot be read, written or verified in place is replaced by the copy.

**Test.** `SegmentStoreTest.aFileThatCanNeverBeReadIsReplaced`.
