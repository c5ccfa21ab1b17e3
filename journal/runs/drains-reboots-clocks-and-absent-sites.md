# An independent test of drains, reboots, wrong clocks and rules with a site away

Area: tests and the lab.

The tester wrote none of this code, and went by the contract and the manual. Each run had two real hubs and one to four real sites on three shared cores, under a load average of 80 to 120. So the times are upper limits.
Producers kept each batch until it had a receipt. Receipts were compared with the sites' exports, and each final at both hubs with a recount of those. Pages went to a mock Alertmanager.

## What was found

| fault | found by | now |
| --- | --- | --- |
| [Silence ended a page when one dead producer followed another](../bugs/0.4.0/one-dead-producer-after-another.md) | reading, then real processes | mended, and checked again on real processes |
| [One hub that was 3 s ahead had a site seal early](../decisions/fleet-time.md) | seed 87 with operators | mended, with a scenario in `WrongSiteClocksTest` |
| With a hub killed in `site drain`, the command ended with the other hub's "nothing has changed", while the site refused batches | real processes | it warns of that, and `DrainCommandTest` checks it |
| A site holds a firing alert although it had no records in that row | reading | open, with a test in `AbsentSitesTest` |

## What held

| promise | what was done | result |
| --- | --- | --- |
| A drain changes no total | Three sites, a leased shipper and 28 queries: sliding, of one site, with two reads, 20 bundled ones, and three added during the drain. One record was dated ahead. The drain was lengthened, and asked for again with a shorter time. One hub was emptied, the site came back early, and a hub was killed in a second drain | 1,712 finals right and equal, and 1,596 in a repeat after the fixes. No line lost or doubled. Drained windows were mostly final 2 to 9 s after their ends, and 19 s while a hub restarted. Only those that overlap the drain's start or the record ahead waited |
| Refusals | No time, 0 s, 7 d, negative, too large, an unknown site, a hub's name, a second site of three or four | all refused |
| Questions in a drain | One-time SQL, log lines, `answers.NAME` and the PostgreSQL port | exact within the drain. Across its start the site is missing, and the port gives an error |
| A reboot while a hub is away | Four sites. Two rebooted in turn without west, and a third without east | finals went on, and all 104 were right and equal |
| Wrong clocks | All of a site's clocks 120 s behind, and then 40 s ahead, with a leased shipper | named and paged within 8 s. Finals took 5 to 7 s, and none was early |
| All three together | A drained site lost power, a hub left, and the site booted an hour behind | it took batches 5 s after the drain's end. 108 finals right and equal |
| Rules go by their rows' sites | 13 rules, some with `site` as an alias, an expression, a lookup's column or a ROLLUP. A site with 2.4% of the records was away for 200 s, while one hub restarted and the other lost its disk | the hubs' alerts and `waiting_for` were equal at each look. No page was false or lost. The one repeat was the documented one, of a tolerant rule at the site's return |
| Tolerance at the port | By session and by token, over and under the share, and with only the missing site left | as documented. A token with a condition saw its two sites, and no shares |
| 100 log lines in a flood | 8,000 new keys a second, 200 kbit/s to each hub, and 3 to 5 MB of backlog | eight of eight right, in 0.1 to 1.8 s |

## Costs that are as documented, but may surprise

- If a leased shipper's clock is as slow as its site's, finals wait by as much. The fleet's time does not reach producers.
- When a drain ends, a healthy shipper counts as silent until it has caught up. `SkycubeProducerSilent` paged for 5 s.
- A rule on low traffic fires for a drained site, since its windows are final and empty.
- A token with a condition can set a tolerance at the port, and so estimate a missing site's share among its own sites.

## Changed tests and judges, read a second time

| change | verdict |
| --- | --- |
| `CatalogQuorumTest.hubsThatHaveHeardNoSite…` expects a refusal | Stricter. The known bug beside it now passes, with its body unchanged |
| `DataLossTest.aSiteThatOnlyMovedToCopiedFolders…` uses known copies | As strict for those, but a plain reboot with a restart of the remaining hub had lost its test. One was added |
| `RouteSelectorTest` hears nothing before the greeting | As strict. No assertion changed |
| `RebootWithoutHubTest.witnessesThatHaveRebootedToo…` lost its check that the window is complete | The check cannot hold, since those sites hold their seals. It now asserts the hub's hold itself |
| `FleetJudge` and `FullyReadAnswer` accept `drained` | As strict. Each such answer needs a drain that was asked for and no records, and finals are checked again every time that the judge looks. A restored log is excused, as in the fault model |
| `Producer` excuses late records in a drain | Weaker than need be: it did so from 10 s before the drain. Now only at its end |
| `RowAlertJudge` excuses a late window's page | It follows the manual. It is looser than that, since it sets no limit on how long such a page lasts, but the next window is judged as ever |
| `AbsentSitesTest` lost the producer that comes back and dies again | Weaker, and it hid the first fault above. `DeadProducerPagesTest` has the case |
| docs/promises.md: `on_demand` | As in the contract |
| docs/promises.md: a drained site on old disks | New, and only beyond the one disk that a site may lose |
| docs/promises.md: `data_loss` needs a witness, or a hub **in reach** | Weaker than in 0.3.0. It is the price of finals that go on after a reboot, and applies only if two nodes go back to snapshots. The loss is still reported when the hub returns |
