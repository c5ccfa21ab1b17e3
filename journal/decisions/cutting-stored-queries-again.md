# Cutting stored queries again

Area: SQL.

**The problem.** A standing query is stored with its cut, so that both hubs make equal finals. No mend of the cutter reached it. For release 0.2 we [listed its faults](cuts-of-the-last-release.md), and did not for 0.3. Release 0.4 had two more, so each release would need a list, and a list misses what nobody has found.

| option | verdict |
| --- | --- |
| A list of suspect forms for each release | It suspends sound queries, stops their rules, and has to be remembered at each mend |
| Suspend whatever is cut otherwise now | Most changes only add bounds or save bytes |
| Use the new cut in place | The hubs would differ while they run different releases, and finals would change |
| **Replace the query with its new cut** | Chosen. Since 0.4 the sites agree on a replacement's first window, and a needless one harms nothing |

A cut now names the folder format of the release that made it, which each release raises anyway. A hub cuts again only what is older than itself, so hubs of two releases never undo each other's work. Earlier releases ignore that member, and can run the new cut, which is only SQL. So this needs no confirmation, and a rollback keeps working.

Only the cutter may differ between the two cuts. So `OldCutRenewer` takes the schema, the lookups' versions and the sources' columns that the query was cut with. A customer's condition is read back from the stored part, since its token may have changed or be gone.

If this release refuses the text, if the catalog is full, or if a reader could not take the new columns, the query is suspended with that reason. The first is also checked before any answer, so that none slips out after a start.

**What remains.** The window that is open at the upgrade keeps the old cut, as do all earlier ones. A fleet that is still at release 0.3's format takes no replacement, so its queries are mended at `confirm-release`. The list for 0.2 stays, since it withholds that release's wrong finals.

**Test.** `OldCutsTest`.
