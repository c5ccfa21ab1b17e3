# A name that was lost stays lost

Area: the hub.

**The problem.** Hubs that were apart gave `q` to two definitions, which became `q` and `q~ID`. Names were worked out from
the live definitions alone, so deleting `q` handed its name to the other at once. A DELETE that got 503 and was repeated,
as the reply advises, deleted both. Reading the code showed relatives:

- The younger query is deleted at its own hub, the hubs meet, and the repeat finds the older one under the name.
- The command line repeats a request at the other hub, where the name may be another query's.
- A repeated DELETE was 404 while the tombstone was still on one machine only.
- A hub on an old disk acknowledged the PUT of a deleted query, because a tombstone counts as having the definition.

**Options.** None was measured; they were judged by those cases.

| option | why not |
| --- | --- |
| Record a renaming when `q` is deleted | It misses a rival that the hub has not heard of yet |
| Number the generations of a name | After two deletions on one side, the numbers no longer say which definitions overlapped |
| Require the id on every DELETE | Clients delete by name today |

**Chosen.** A tombstone says when, and under which name, the query was deleted; of two tombstones the earlier wins. A
definition gets its name only if nothing held it when it was created (`NameIndex`). A hub dates each change after all that
it knows under that name, so a wrong clock cannot reorder them. `DELETE ?id=` is safe anywhere, and the command line and the
console use it. A DELETE by name is refused (409) if the catalog, or the hub's memory of a 503, suggests that it is a repeat.

**A wrong guess.** I first took a DELETE for a possible repeat only if a deletion was dated after the holder's creation. The
simulator's `NameClash` broke that within 200 seeds: a query can be deleted before its rival is made at a hub that knows of
neither. A definition now counts the deletions that its hub knew of, and any further one makes a DELETE by name ambiguous.

With names handed over at once again, `NameClash` failed 13 of the 20 seeds that draw it among the first 100.

**What remains.** A DELETE by name cannot be told from a new one if it goes to a hub that has not heard of the first, or if
the name was given again after a first try that got no reply.

## Giving up a final

A hub took any attempt to copy a final from the other hub as a denial, and then skipped all older windows. It now gives a
window up only when the other hub denies having it in reply to a request sent after a site said that it had expired, and
it asks about each older window too. That costs a round trip for every 16 expired windows. A single hub still skips them.
