# A DELETE that got 503 removed a query whose PUT then got 200

Area: the hub.

**Found** by an independent test of what the journal admitted (`refused-delete-removes-later-put`). Lookups and boards had the same fault.

**Cause.** East stored the tombstone and lost its links. The PUT at west repeated the present state, so it wrote nothing, and no entry could outrank a tombstone anyway.

**Fix.** A deletion of a query, and any change of a lookup or board, is first announced at a quorum (`ChangeAnnouncements`). A later PUT reads a quorum, so it finds the announcement.
For a lookup it then uploads its content anew, which outranks the hidden change. For a query it is 503 until the hub has heard every node, or the DELETE is repeated.

| option | why not |
| --- | --- |
| a mark that cancels deletions which did not know of it | East has deleted the finals by then, and the catalog's merge rests on no deletion being undone |
| 503 for every repeated PUT while a hub is away | `query apply` would fail throughout a hub's outage |
| the PUT carries the deletion out, and adds the query anew | An announcement can arrive after a PUT's 200. The next repeat would then delete the query |

**Cost.** One more round at the quorum for each such change. No new format: an announcement is a tombstone with a reserved name. A hub of 0.4.0 neither makes nor heeds them, so the fix holds once both hubs are upgraded.

**Tests.** `FailedChangesTest`.
