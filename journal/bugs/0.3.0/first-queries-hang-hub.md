# A hub's first queries could hang it for good

Area: the hub.

**How it showed.** In one of six runs of the referee, four queries were added at once to a new cluster. A minute later one hub still did not answer for them. The logs were not kept, and 25 more starts went well.

**Cause.** `HavingCondition` had a default method and a constant of its own subtype. So the JVM initialises each of the two while it holds the other's lock, and two threads that begin at different ends wait for good.
A search of the class files for such cycles also found `Filter` and `LineFormat`. The release ace37b75 has the same cycle.

Two threads of a new JVM then compiled one query each, with and without `HAVING a AND b`. They hung in 4 of 60 starts, and in none of 60 after the fix. That this was what the referee met is likely, but not shown.

**Fix.** The constants belong to the subtypes.

**Test.** `LayeringTest.noTypeNeedsASubtypeToBeInitialisedThatNeedsIt`.
