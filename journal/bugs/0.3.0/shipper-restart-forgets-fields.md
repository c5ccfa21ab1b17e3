# A restart forgot a header whose file was gone

Area: the shipper and formats.

**Found** by an independent test of the shipper. A server wrote `#Fields` only at its start. After two rotations and a restart of the shipper, 100 lines were saved with wrong values.

**Cause.** A start looked for headers only in the files that were left.

**Fix.** The checkpoint ends with each log's headers. Its version stays 6, since release 0.2.0 ignores those bytes, and so can still take over. A file of their own could have been ahead of the checkpoint after a crash.

**Test.** `FieldsHeaderTest.aHeaderOutlastsItsFileAndARestart`.
