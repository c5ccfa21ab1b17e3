# A Kafka record of five lines counted as one request

Area: clients and tests.

**Found** by an independent test of the Kafka source. `varnish`, `haproxy` and `envoy` saved 1 of 5, and a value that began with `#` none. Nothing was rejected.

**Cause.** Line feeds became spaces, for the sake of indented JSON, and those formats allow more fields at a line's end.

**Fix.** A record of several lines is rejected, unless it is one JSON object. Splitting it was not chosen, since a record could then be partly saved and partly kept.

**Test.** `PartitionFeedTest.aRecordOfSeveralLinesIsRejectedInsteadOfCountingAsOneOrNone`.
