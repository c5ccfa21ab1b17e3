# An answer fell to the other hub's final, without the mark

Area: the hub.

**How it showed.** A site was restored with the hubs away in turn, and a producer's backlog was booked into an old window. One hub
showed 300 records there, and later copied the other's final of 100. The independent check of operators' procedures found it.

**Cause.** After a start on copies only the final waited for the other hub. The open answer counted the new log.

**Fix.** A window that ended after the copies' seal, and by the time that the site returned, is 503 until the other hub has checked
the log or denied having its final. No later window can be final there from the lost records, so live answers go on.

**Cost.** Those windows are 503 while a hub is away, also after a mere power cut, which cannot be told from a snapshot.

**Test.** `DataLossTest.noAnswerCountsARestoredLogAndThenFallsToTheOtherHubsFinal`.

**Not taken.** Showing the site at `through` 0, as after an accepted loss. After a power cut that would itself be a regress.
