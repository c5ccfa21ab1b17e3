# The connectors read another time than the site

Area: the shipper and formats.

**Found** by an independent test of the shipper. A nested `ts` made new lines pass for old, and `@timestamp` was refused.

**Cause.** A pattern took the first `"ts"` in the text.

**Fix.** `TimeMember` parses the record up to the member that the site takes.

**Test.** `FormatResolverTest.aRecordsTimeIsTheMemberThatASiteTakes`.
