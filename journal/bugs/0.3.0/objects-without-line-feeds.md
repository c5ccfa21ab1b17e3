# JSON objects without line feeds were refused

Area: the shipper and formats.

Found by an independent test of the shipper and the formats.

**How it showed.** An `application/json` body of objects with nothing or a space between them got 400. So did one that began with a
byte order mark.

**Cause.** `JsonArraySplitter` changed the body in place, byte for byte, and so had no room for a line feed between two objects.

**Fix.** It copies from a buffer of its own, and begins a line where an object would share one. It skips the mark.

**Test.** `IngestServiceTest.objectsWithoutAnArrayAreARecordEachWhateverStandsBetweenThem`.
