# A stream from long ago took hours to reach the present

Area: the hub.

**How it showed.** A stream from the first window of a query that began a year ago did not show the window that was open when it
connected. The independent check that followed up earlier leads found it.

**Cause.** The stream went through 400 windows a second, expired or not, and kept back the later ones meanwhile.

**Fix.** It skips to the next window that is open, or that ends in an hour of which the store has finals, held ones included. A
skipped window that is opened later is sent then, as before.

**Cost.** Two look-ups in memory for each window of a replay. A replay of stored finals still takes 400 windows a second.

**Test.** `OldWindowStreamsTest.aStreamFromAYearAgoSoonReachesThePresent`.
