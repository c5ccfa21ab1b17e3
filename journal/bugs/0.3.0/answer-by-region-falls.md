# An open answer by region fell after a hub had lost its disk

Area: clients and tests.

**Found** by [the simulator](../../runs/new-seeds-after-the-vote.md#what-remains), and listed as a known issue without a fix. Reading the code for that fix gave three more ways there.

**How it showed.** An emptied hub counted a site in its old region. The vote on a new region then ended, and took the site out of those windows.

**The wrong argument.** We had said that the hub cannot know what an absent voter has accepted. That is true, but it need not know. If a quorum has not accepted a version, it is
not decided, and Paxos lets any later ballot drop it.

| case | cause | fix |
| --- | --- | --- |
| Only an absent voter had accepted | A ballot took over whatever any voter had accepted | It drops a new region that a quorum lacks |
| A quorum had accepted, and was away | The hubs waited 3 s for the voters, and then answered | They wait for a quorum |
| The hubs were apart, and one was emptied just after its consent | It asked the voters before the other hub had fenced them | Without the other hub, it asks after 15 s, when its consent has run out, and counts only unfenced voters |
| Both were emptied, had equal files, and met before they heard a site | Two hubs without a fleet took their agreement for knowledge | That is forgotten when the fleet arrives |

**What failed.** At first every hub on a doubtful disk waited for a quorum. Seed 200009 of `RandomOperatorsTest` then missed the 15 s, although the other hub had kept its disk and knew every proposal.
So `HubState` has a new field that says so, from format 9 on.

An override counts the voters that it writes off as lacking the region only if this hub has heard a quorum without it. Counting them always could drop a region that had been decided, and had finals.

**Cost.** If both hubs' disks may be old and no quorum is in reach, answers by region are 503. The simulator's exemption for regions in doubt now covers that. A rebooted hub whose peer is away
makes its first final and its first answer by region 15 s after its start, where it was about 8 s.

**Tests.** Five in `RegionChangesTest`, from `whatOnlyAnAbsentVoterHasAcceptedLapsesOnceEmptiedHubsHaveAnsweredWithoutIt` on. Each failed without its fix.

## A return to an earlier region that is ignored

Two independent tests met this. A hub's file goes back to a region, and also catches up with a value that `apply site` or the other hub has put in force. The hub calls the region outdated.

It must. Take an old copy of the file, edit another site in it, apply that site, and restart the hub with the copy. The hub's last file, its new file and the fleet are then the same as above, byte for byte.
To follow the file there would put the site in a wrong region in finals, for good. To ignore it costs a second step, which the manual describes. The warning used to suggest only a value that
the cluster has not had, and now names that step. It no longer suggests restarts for an old, shorter retention, where they do nothing.

Tests: `RegionChangesTest.goingBackBesideAnotherEditIsReportedAndWorksInAStepOfItsOwn` and `OutdatedRetentionTest.theStatusSuggestsNoRestartsForGoingBackToAShorterRetention`.
