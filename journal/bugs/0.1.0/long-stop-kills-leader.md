# A site that was off for three days ran its leader out of memory

Area: floods and overload.

**How it showed.** 400 queries by the minute. At the site's first seal after the stop, its leader stalled, and died of
`OutOfMemoryError` a minute later. The independent check of the sites' views found it.

**Cause.** The chain began before the first seal, and followed each series from the old one. When the seal leapt by three days,
`Windows` made an outbox for every window in between: 1.7 million.

**Fix.** If the seal has passed a followed window by over ten minutes, the view follows its series anew from the present. The hubs
ask for the windows in between a few at a time, as after any outage.

**Cost.** The windows that were open are loaded and sent again. Not measured.

**Test.** `ChannelTest.aSealThatLeapsByDaysMakesNoOutboxForTheWindowsInBetween`.
