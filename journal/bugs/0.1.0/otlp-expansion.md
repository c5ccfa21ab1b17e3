# Thirty small OTLP requests ended a site node

Area: the shipper and formats.

**How it showed.** Some 27 unfinished requests of about 20 KB to `/v1/logs` ended a node with `OutOfMemoryError`. It took only the ingest token.
The independent checks of security and of the site's log each found it.

**Cause.** Each log record repeats its resource's attributes, so 20 KB became 16 MiB of lines, and only the body was charged to the node's
allowance. The records that wait for their resource were free too, and the limit of 16 MiB was checked only after a whole record.

**Fix.** The lines go into `PaidBytes`, which charges each chunk before it is made and enforces the limit at each write. Each waiting record and
field is charged, and so is the parsing of the lines. A request can now cost more than the allowance of a small heap, so one that is alone is
never refused.

**Cost.** Fewer OTLP requests fit at once before a node says 429. A retry of a saved batch can get 429 while it is parsed a second time, and is
then sent again like any other. No format changes. Speed was not measured.

**Test.** `OtlpRequestTest`.
