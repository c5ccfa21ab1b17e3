# A mended format hid a lost state

Area: the shipper and formats.

**Found** by an independent test of the shipper. 900 of 900 lines counted twice.

**Cause.** Under the wrong format a file had no first record, and so no mark. A new state with a wrong format likewise asked for none.

**Fix.** Each start reads the files' beginnings again, and sets the marks that have changed. A file without a record is asked for by each of its first lines.

**Test.** `MendedFormatTest`.
