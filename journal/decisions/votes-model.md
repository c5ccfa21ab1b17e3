# A model of the override, and why a rebooted hub still waits

Area: the fleet.

**The problem.** The design of [the votes](claims.md) had been checked for claims and Paxos, but its override only with one site. It also meant to let a rebooted hub
go on with a quorum, where the release before waits for every site. No cluster was to get a wrong answer that it did not get then.

**The decision.** We wrote [a Spin model](../../lab/model/README.md) of the override with any set of sites, before the hub's side was finished. It keeps the wait, and it added three rules.

## What holds

Each search was exhaustive. A reboot may empty the disk. "Return" means that the overridden sites never stop, and that one site stays.

| sites | attempts | reboots of hubs | the overridden sites | states |
| ---: | ---: | ---: | --- | ---: |
| 1 | 1 | 2 | stay stopped | 38,488 |
| 2 | 2 | 2 | stay stopped | 10,119,214 |
| 2 | 1 | 2 | return | 2,707,477 |
| 3 | 1 | 1 | stay stopped | 6,606,162 |
| 3 | 1 | 1 | return | 6,479,994 |
| 3 | 2 | 0 | stay stopped | 1,538,551 |
| 4 | 1 | 0 | return | 1,130,474 |

Three sites with two reboots, and four with one, were not searched. The simulator has those, with up to seven sites.

## The rules that it showed to be needed

Without any one of these, two finals differ. The first three came from writing the model, and the design had none of them.

| rule | what happens without it |
| --- | --- |
| A rebooted hub must find each voter *unfenced*. Its catalog is not enough. | The survivor has only accepted the override. The emptied hub sees the old version everywhere, and claims at the overridden sites. |
| A hub that has agreed to a change vouches for no version. | It assures the emptied hub of the old version, which is about to be overridden. |
| The sites are fenced before the other hub gives its claims. | That hub gives them, loses its disk, finds every site unfenced, and claims again. |
| An override needs one of the sites that stay. | No site knows of it. |
| An override counts all as claimed that had ended at a hub's last reboot. | The emptied disk had the only trace of a final. |
| Only the same life of a folder may deny a final, and only under the new version. | It denies what it has lost, or stores the final just after denying it. |

## The proof that the wait must stay

Take three sites a, b and c, and a query that counts only b.

1. In one history b and c are out of reach, and are overridden. Only a and the hubs record that. A hub shows a final without b. Then one hub dies, the other loses its disk, a is cut off, and b and c return.
2. In the other, nothing is written off. One hub dies, the other loses its disk, and a is cut off.

The hub has an empty disk in both, and b and c have taken part in nothing since, so it gets the same bytes in both. A quorum is in reach. If it makes the final in the second history,
it makes a second final in the first. The same holds for any number of sites, since an override may leave a single one. It holds with the other hub in reach too, if both have rebooted.

| option | why not |
| --- | --- |
| Accept the wrong final, as the design did. | The release before does not give it. |
| Allow an override only if so many sites stay that every quorum has one. | With three sites, that is no override at all. A fleet that has lost most sites could never go on. |
| **Keep the wait.** | After both hubs have rebooted, one absent site stops finals until it is back or written off, as before. |

If every site is overridden, there is no site a, and even the wait does not help. The model shows that as a limit.

## What failed on the way

- The first model of three sites did not finish. Forgetting what can no longer matter, such as a stopped site's votes, took two sites with one reboot from 6,051,170 states to 150,615.
- A variant that ignores an accepted proposal first *held*: with two attempts, the model stopped every site that either named. It now has a case without overrides, in which all keeps running.
- A hub that an override took for lost, and that still runs, holds in the model and not in the product. The model's one window has ended, and the override counts it as claimed.
  Later windows differ, as `HubRemovalTest.finalsAreTheSameIfAHiddenSiteOfTwoIsWrittenOff` shows.

## What the simulator found afterwards

Its judge had allowed a second final whenever every disk with the first was gone, and a 410 by a copy of the product's own timers. Both went.

No final has differed in any seed since. These were faults of the product, all of progress or of needless 410s:

| seed | what it found |
| --- | --- |
| 200015 | A write-off that was told "nothing has changed" stayed noted, and took effect with a later one. |
| 200054 | A hub's removal was proposed just before the quorum was lost, and then waited for good, as did the write-offs that would have ended it. |
| 100029 | After a write-off, claims covered all earlier windows of that site. Moving the write-off earlier after a reboot then gave 410 for windows that the site had never sealed. |
| 200272 | A hub that had only just started overrode a site at once, while the quorum was still reconnecting. |

The other failures of the first 300 new seeds were the simulator's own. Its operator removed a hub before it asked for the write-offs that the removal needed, and went on changing a cluster
that had no site left. Its judge held open answers to the promises after a restore that [nobody can notice](log-witnesses.md#what-remains).

One planted bug hid the fleet from the hubs along with the deletions. Emptied hubs then founded another, under which no site would vote, and its search never ended.
