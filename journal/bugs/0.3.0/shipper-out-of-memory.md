# Many logs, or a nightly gzip, stopped the shipper

Area: the shipper and formats.

**Found** by an independent test of the shipper. With 150 logs behind, or 80 fresh archives, it ran out of memory at every start.

**Cause.** Each file held 2 MiB of lines or an open decompressor.

**Fix.** [All files share one budget](../../decisions/connector-memory.md).

**Test.** `HeapTest`.
