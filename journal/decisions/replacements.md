# Replacing a query without losing its history

Area: the hub.

**Problem.** An edit was a DELETE and a PUT. That erased the finals, left a gap, and resolved a firing page only to send it again.

**What a replacement is.** A further entry of the catalog that names the query's first definition, and has a first window. A window has the last
definition that begins by its start. Earlier definitions stay ordinary queries with an end, so parking, bundles, copying, archives and expiry needed
no case of their own: `LiveQueryState.has` took the place of `windows().has`. The name, the id and deletion all go by the first definition, so `NameIndex` and
the tombstones are as they were. We rejected rewriting the old entry with an end: the two entries arrive apart, so readers must derive the end anyway.

**The hard part** is that both hubs must give a window the same definition. A hub can store an edit, be cut off before any site has it, and come back
after the other hub has shown finals under the old text.

| option | why not |
| --- | --- |
| one entry, which a quorum acknowledges | The unacknowledged entry above still spreads later, and changes finals. |
| a vote on the fleet for each edit | It needs the other hub's consent, and 10,000 votes for a folder. |
| sites refuse an entry whose first window they have sealed | Each hub would need each site's catalog before that site's seal, also through the relay. A query that leaves out that site escapes. |
| a read at a quorum before every final | One more round trip for each final, and bytes when nobody edits. |
| only the proposer decides | If it dies in between, the query has no finals until it is back. |
| **a proposal that fences, and that either hub decides** | chosen |

A proposal has no windows, but holds back the finals that it would take. A site grants a claim only to a hub that has stored its replacements, which
costs nothing while there are none to send. So once a quorum has the proposal, only claims from before can conflict with it. The other hub knows its own
finals, and confirms or withdraws. The proposer reads the claims at those sites, and confirms by itself if none reaches the first window.

**What is left.** If the proposal comes late *and* the other hub fails before it hears of it, that query's finals wait until the hubs meet or one is removed.
Open answers and alerts go on. Withdrawing on a timer would end the wait, but races with a confirmation that is stuck in the same way. A hub that lost its disk
after the proposal was made cannot go by its finals, so it decides nothing, and the other hub decides alone ([why](../runs/edits-and-derived-queries-from-outside.md)).
A confirmation gives no final [until a quorum has it](../bugs/0.4.0/lost-confirmation-changes-final.md).

**Sites would total an earlier definition for as long as its finals are kept,** and its `live` and `refresh` would still count for a shared view. So a hub that has all its finals
marks the next definition as settled. Sites then keep the view only for hubs that ask, as two emptied hubs do.

**`keep`.** With the newest definition's alone, leaving the key out of a file would erase a year. With each definition's own, adding it would not save
last month. So the longest of a definition's own and all later ones holds, and what had expired stays so.

**Checks.** `simulate --edits` replaces a query by the scenario's own at either hub, also up to 400 ms before each fault. `ReplacementsTest` has the late proposal, and shows that
it gets two finals if sites hide the claims.

Seed 200008 with `--operators` left a window of the edited query open. It ended just at a site's write-off, and the simulated operator, who writes a site off earlier
when a window is stuck, did not see that query's windows. Now it does, and the seed passes.

**`query apply`** reads one list, compares locally, and checks only what differs. For 10,000 rules on a quiet 32-core machine, with one site and 128 requests at once, three runs:

| | seconds |
| --- | --- |
| add, checked by `explain` | 55.4 to 58.6 |
| add, checked by `PUT ?dry_run=true` | 53.4 to 54.9 |
| again, unchanged | 3.2 to 3.6 |

The rate was a steady 128 requests in 0.6 s, which fits a site's rest of up to half a second between compiling changes. So 512 are now under way at once. That has not been timed
on the quiet machine. With five nodes on three busy cores, where it is bound by CPU, 5,000 rules took 47 s to add and 75 s to replace.
