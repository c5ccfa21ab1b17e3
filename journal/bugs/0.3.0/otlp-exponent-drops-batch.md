# An integer with an exponent cost a whole OTLP request

Area: the shipper and formats.

**Found** by an independent test with the JavaScript exporter, which writes whole numbers from 1e21 on as `"intValue":1e+21`. One such attribute lost all 300 records, to a 400.

**Cause.** `OtlpJson.integer` took only digits.

**Fix.** It takes any JSON number, as protobuf's JSON does. One that is no long costs at most its record.

**Test.** `OtlpRequestTest.anIntegerMayHaveAnExponent`.
