# Autumn's repeated hour was an hour too old

Area: the shipper and formats.

**Found** by an independent test of the shipper. HAProxy's second 02:30 was read as the first.

**Cause.** The JDK takes the earlier offset.

**Fix.** The later one is taken once it has come. A line of the first hour that is read over an hour late now gets the second: nothing in the line tells them apart.

**Test.** `LogTimeParserTest.aLocalTimeThatComesTwiceIsReadAsTheOneThatHasJustPassed`.
