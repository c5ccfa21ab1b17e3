# An edit of the window's length counted some time twice

Area: the hub.

Found by an independent test of edits, with the script `edited-window-counts-twice`. After an edit from 10 s to 15 s, the windows 10 to 20 and 15 to 30 both became final, and `answers.NAME` summed to 344 of 328 records.

**Cause.** The new definition began at the first multiple of its own slide after the present window. The old definition kept every window that started before then, and the last of those could reach further.

**Fix.** It begins at the next time that both slides share, counting definitions that have yet to begin and those that are only proposed (`QueryHistory.nextSharedStart`).

**Cost.** The edit takes effect later: within 10 minutes from 2 to 5 minutes, and within a week from 7 minutes to a day. A rule does not wait, as before.

**Test.** `EditedQueriesTest.windowsOfANewLengthNeitherOverlapTheOldOnesNorLeaveAGap`.
