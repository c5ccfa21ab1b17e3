# A rule with two reads never fired if it was added while a site was down

Area: alerts.

**Found by** an independent test of alerts.

**How it showed.** Its alert stayed `undecided` through 45 s of failures, since no window was exact.

**Cause.** An older query shared one part's view. That part listed the dead site, at its last position, in every later window. The new part did not list it.
So the parts never counted as covering the same records, though neither had any of that site.

**Fix.** An open answer names the sites that have had no record for it (`Answer.sitesWithoutRecords`). It holds for their earlier positions too.
The whole claims the least position that has all the records of all its parts, and leaves out a site that one part lacks and no other has records of.

**Cost.** None.

**Test.** `WholeAnswersTest.aQueryThatIsAddedWhileASiteIsDownIsExactWithoutIt`.
