# OTLP dropped booleans, arrays and empty values

Area: the shipper and formats.

Found by an independent test of the shipper and the formats.

**How it showed.** With a reply of 200, `cached = true` was saved as null, and a host in an array of one became `-`. An empty value for
`bytes` was rejected as missing. The same records were right as JSON.

**Cause.** `OtlpLogsConverter` read four of the seven kinds of `AnyValue`, and passed over the others.

**Fix.** It reads all seven, and takes an empty value for null. A null gives way to a value of the same name in the body or the
resource, as it did while it was passed over.

**Test.** `IngestServiceTest.everyKindOfOtlpValueMeansWhatItDoesInJson`.
