# A replacement's confirmation was lost with a disk, and finals changed

Area: the hub.

**Found** by reading the code, and then in the simulator.

**How it showed.** East proposed an edit and was cut off once the sites had it. West confirmed it, but none of its entries got through. The sites already totalled the new view for another
query, so west showed five finals under the new text. It then lost its disk. East found no confirmation at any site, and claims that reached beyond the first window, so it withdrew the proposal.
Both hubs made those finals again under the old text.

**Fix.** A hub makes no final of a replacement, or of a query that reads it, until it knows that a quorum has stored the confirmation (`StoredConfirmations`). The hub that withdraws reads every site, and so finds it.

| option | why not |
| --- | --- |
| send no further claim until the confirmation is stored | A claim that was granted just before the confirmation already covers a window |
| hold all finals meanwhile | One query's edit would delay every other |
| hold only at the hub that confirmed | The other hub can have it from that one alone, and both can lose their disks |

It costs each hub one round at the quorum for each batch of edits, and one after each start. A new definition's first window usually ends seconds later.

**Test.** `ReplacementsTest.aConfirmationThatIsLostWithItsHubsDiskHasGivenNoFinal`, also with a restart in between.
