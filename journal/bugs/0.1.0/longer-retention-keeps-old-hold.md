# Finals were deleted before their time, and made again

Area: expiry and clocks.

**How it showed.** A query was added with a `since` in the past, a site was written off, and `retention.finals` was made longer. When the old
retention had run out, a final of 150 became 100. The independent check of the operators' tools found it. Reading for the fix, we found a second way: the same happened
to any query's finals while another query still owed an older window.

**Cause.** Finals from before their query was added are held until a fixed time, reckoned by the retention of that moment. And finals were deleted
by the sites' seals, although the note that keeps them from being made again stops at the oldest window that is owed.

**Fix.** A hold that runs out is renewed if a query still needs it. Only what is noted as expired is deleted.

**Cost.** While a window has been owed for longer than the retention, no later final is deleted. No format changed.

**Tests.** `KeptFinalsTest.aLongerRetentionAlsoHoldsForWindowsFromBeforeTheirQueryWasAdded` and `aFinalIsNotMadeAgainBecauseAnotherQueryStillOwesAnOlderWindow`.
