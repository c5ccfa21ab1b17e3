# A hub kept a 410 although the other hub had the final

Area: expiry and clocks.

**How it showed.** East had lost its disk, and west ran on an empty folder for half a minute before it was put back on its own. East gave 410 for good,
and said that it had nothing left to copy, so the runbook allowed west to be emptied. The independent check of the operators' tools found it.

**Cause.** East took the denials of the wrong folder for lasting.

**Fix.** A hub that still lacks finals copies again whenever the other's word on its own disk changes. A copied final takes the place of a 410 if it has all
of the window's records. One that lacks a site may be a later query's, and differ from one that was shown, so it is stored but the 410 stays.

**Cost.** After both disks were lost, the hubs ask each other for the missing finals once or twice more.

**Test.** `KeptFinalsTest.aHubCopiesAgainWhenTheOtherIsBackOnItsOwnDiskAfterAWhileOnAnEmptyOne`.
