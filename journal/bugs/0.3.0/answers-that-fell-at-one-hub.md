# Two open answers that fell at one hub

Area: the hub.

`bin/skycube simulate --operators --seeds N`, on 21fdf287, broke "no regress" for two seeds. Both were the product's fault, and had one shape:
a hub remembered what it had shown only until some event, and then showed less. No final was wrong.

## 3002613: a site left an answer by region

Two proposals crossed. West asked for a new region, east for an accepted loss, and east's went first. West kept its own, since it cannot know that east never consented.
The quorum went away, so the vote stayed open. East knew of no new region, and showed the site. Then it rebooted, read west's list of undecided versions, and took the site out.

[The rule](../../runs/new-seeds-after-the-vote.md#the-count-that-fell) was that a hub takes a proposal back only before its first answer by region. But "first" meant the first of that process.
The first guess, that the waiting write-off was to blame, was wrong.

| option | verdict |
| --- | --- |
| West drops a proposal that has lost a crossing | East may have consented, with the reply lost, and may have had it accepted. An emptied hub that reboots later would also still fall. |
| Take proposals back only on an empty disk | An old disk looks like a reboot, and has forgotten its consent too. |
| Go by the stored seal of `ClusterTime` | It lags by up to 7 s, and stands still while sites are away. |
| Store the newest window start that may have been shown (chosen) | It costs one small synced write in 5 s. An old disk has a start from before the consent, so it still takes the proposal back. |

Test: `RegionChangesTest.aRebootDoesNotTakeTheSiteOutOfAnswersThatWereShownWithoutKnowingOfTheProposal`.

## 3004377: `through` fell to 0

East was removed while it ran, and the sites changed without it. So it discarded its finals, and with them the notes on which windows had counted a site's new log.
It heard from a site that it had been added again, and served before it had met the other hub. Without its note, it left the new log out.
A scripted test showed a worse form: an open answer in place of a final.

| option | verdict |
| --- | --- |
| Keep the notes | They lie among the finals, so it takes a scan of all of those. A final would still become open. |
| Catch up for 8 s, as after a start | That only makes it rare. |
| Give no open answer for a window that had ended at the removal, until the other hub has said whether it is final (chosen) | The time of the removal was stored already. The other hub has just added this one, so the wait is usually short. |

Test: `HubRemovalTest.aHubThatIsAddedAgainGivesNoOpenAnswerInPlaceOfAFinalThatItHasDiscarded`.
