# One bad value cost a whole OTLP request in JSON

Area: the shipper and formats.

**How it showed.** Of 1,001 log records, one had a byte that is not UTF-8, or an integer beyond 64 bits. The reply was 400, which OTLP's clients
do not retry, so all were lost. The independent check of the clients found it. The check of the shipper had also seen a request with
`resource_logs` for `resourceLogs` get 200 and save nothing.

**Cause.** The whole body was decoded strictly, and an integer out of range counted as an error of syntax. Unknown names are passed over.

**Fix.** A bad byte becomes two first halves of a surrogate pair, which spoil only the text that holds them. (At first it was one, and
an independent check completed it with an escape.) An integer out of range becomes the nearest
long, which the record's own checks reject. Names are read with underscores too.

**Cost.** The reason given for such an integer shows the nearest long, and not what was sent. Speed was not measured.

**Tests.** `OtlpRequestTest.aBadValueCostsOnlyItsRecord` and `namesWithUnderscoresAreReadToo`.
