# A write-off took effect after a reply that nothing had changed

Area: the hub.

**How it showed.** In the simulator, seeds 100294, 100365 and 101170 with `--operators`. Both hubs had rebooted or lost their disks.

**Cause.** Such a hub [keeps write-offs for ten minutes](backups-repeat-edit.md), and carries them out together. Its reply said so if it waited for other sites, but not if it waited for the other hub.

**Fix.** Both replies say so. The simulator's judge no longer takes such a reply for a refusal.

**Cost.** None.

**Test.** `RestoredHubsTest.aWriteOffThatFindsTheOtherHubDownSaysThatItMayStillTakeEffect`.

## Other seeds of that search that still fail

They fail on earlier commits too.

| seeds | promise | what happens |
| --- | --- | --- |
| 100341, 100386, 100644, 100989 | `BACKFILL_ENDS` | a hub gave a window up while it was the only one. The other hub is added again on its old disk, and has a final without a written-off site. The first stays at 410, since [such a final may be a second one](given-up-hides-peers-final.md). It is a known issue |
| 101137 | `CHANGES_LAST` | both hubs are emptied, and a site is written off unheard. An accepted loss that they do not get back is dropped with it, as [documented](../../../docs/fleet.md#a-hubs-start) |
| 100544, 101444, 101477, 101692 | `ANSWERS_ARE_FRESH` | an answer by `region` is withheld at a rebooted or emptied hub that hears neither the other hub nor every site, as [documented](../../../docs/fleet.md#a-hubs-start). The judge has no excuse for that |
| 101405 | `REFUSALS_CHANGE_NOTHING` | a hub adopts a new site and is emptied at once. The edit is later refused as too late, and the judge still goes by the version that was lost |
| 100727 | `ANSWERS_ARE_FRESH` | a hub is emptied while a site runs on wrong folders, and counts that log. It refuses the right one when that is back, names the site as missing, and [says why](../../../docs/runbook.md#finals-may-differ) |
| 100995 | `ANSWERS_ARE_FRESH` | [a restored site books a record into a final window](restored-site-books-behind-final.md), which is a known issue |
