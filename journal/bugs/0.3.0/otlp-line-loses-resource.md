# A line that OTLP carried lost its resource's fields

Area: clients and tests.

**Found** by an independent test of OTLP. An optional column was null, though the resource had it.

**Cause.** A string body was passed on as it was.

**Fix.** A JSON line gets the resource's attributes that are named after a column which it lacks. Other mapped names are left out, since a resource's `host` is the machine and not the domain.

**Test.** `LineSyntaxTest.aLineThatOtlpCarriesTakesTheColumnsThatItLacksFromItsResource`.

A second independent test found that the fix missed lines with nginx's `\xHH`. Those are read too now, also behind a prefix: `LineSyntaxTest.aLineWithAPrefixAndTheEscapesOfNginxTakesColumnsFromItsResource`.
