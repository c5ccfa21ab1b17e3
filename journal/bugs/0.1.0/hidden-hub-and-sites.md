# A final that a lost hub had made out of sight was made again without its site

Area: the hub.

**How it showed.** As two of the five known issues about finals. In each, a hub makes a final that the other never sees. Its disk and a site are then lost, and
after the site's write-off the window was final again, with another number.

| it took | cause | fix |
| --- | --- | --- |
| a partition that hides the hub with all the sites of a query | the other sites saw that hub down, so no absence was noted | `HiddenSites` notes the sites that go out of reach together with it. A window of only such sites is 410 |
| the hub and the site were both down, and came and went while the other hub was away | an absence did not count if that hub was down before it | it counts from 60 s |

Both count only if the disk is surely lost, and only until the hubs have compared their finals. [The fleet](../../../docs/fleet.md#finals-that-only-one-hub-has) has the rule.

The independent attack on this fix found that a site which had been written off long before counted as not hidden, and so switched the rule off. That is mended.

**Cost.** If a hub and a site really are lost together, a query over only lost sites has 410 for the windows until that hub was replaced or removed. They used to be final, and mostly empty.
If a hub is lost while the other is away for a minute, the unfinished windows of a site that is then written off are 410, even if it was dead all along.
A one-time question gets all of those. Link protocol 18, with one new message, and one new table in a hub's store. Speed was not measured.

**Tests.** `AbsentHubTest`, from `theFinalIsNotMadeAgainIfBothTheSiteAndEastCameAndWent` on. The simulator's judge knows the wider rule.

## Why the rest has no fix

Each case looks, to the hub that decides, just like one in which a test demands a final. These were worked out against those tests, and not built.

| case | the only refusal that would mend it | what that breaks |
| --- | --- | --- |
| a hub and a site came and went within a minute, or behind a short cut | 410 whenever a hub's disk is lost while a site is out of reach | removing a dead hub takes a restart of the other, which is such an absence. So every removal would turn a dead site's whole outage into 410: `LostHubDisksTest.aHubThatSawTheSiteAndTheOtherHubGoMakesEveryWindowFinalWithoutThem` |
| a hidden hub is removed, and a hidden site written off | no final of that site's queries ever again, or none at a hub that is alone | a write-off must give finals, and one hub must do. The windows up to the removal are now 410, by the rule above |
| a site goes back to snapshots with their memory | no final after a site's pause until both hubs have heard it | one dead hub would stop the finals after any pause |
| every site is written off unheard, and a hub is emptied | no final at an emptied hub until it has heard the other | a hub must regain its finals from the sites when both disks are lost |

A hub that is alone could store at a site how far it has heard the others, before each final. That would settle the first case whenever such a site survives. But it puts a round trip and a
write to a site's log before every final while a hub is down, and was not built.
