# A schema that grows

Area: the hub.

**The problem.** A new column needed a new cluster. Batches do not name their fields, chains carried a digest of the whole schema, and each node compared its file with the fleet.

**The rule.** The fleet's schema only gains columns, at its end, and a field that stored data lacks is null. Everything else follows from two things that existed already: the sites' vote
gives the versions one order, and a site's log holds each version before any batch that was parsed by it.

| option | why not, or why |
| --- | --- |
| Columns as catalog entries that merge without a vote | Hubs that are apart could give one name two types. It would need names in every batch, and types in view ids |
| Names in every batch | It is safe whatever happens, but is a new format for the log and for shippers, and old batches still need their positions explained |
| A command in the log that switches its decoder | The log need not know the schema: each column of a batch says its type, so it decodes however many there are |
| **Positions that only grow, decided by the fleet** | Chosen. No stored byte changes until a column is added |

Nothing was timed. Without added columns, a chain's first frame has one byte more.

## What the rule did not cover

Each was found by reading who uses a `Schema`, before the first run.

- **Files that list added columns.** Dimensions come before measures in a file, so an added one lies in the middle. A node must find what its log began with: from a note in its folder, its peers or a hub.
  A new site that hears nobody begins with the whole file. Its indexes then differ from the other sites', which is harmless, since only batches use them. A mark in the file was rejected: users paste what they sent.
  The first version took the file whenever nobody answered, so an emptied node that started before its peers guessed wrong and was refused. It now waits for them, as it must anyway.
- **Aliases.** `SELECT domain AS customer … GROUP BY customer` would stop compiling once `customer` is a column. Stored texts keep the alias, and a new one goes to DuckDB's rules by way of the outer SQL.
  The alternative, a schema version in each definition, changes a signed format.
- **Levels.** A first level for an old dimension would change the keys of roll-ups that are on disk and on the link. So only a level that came with its dimension stands in for it.
- **The roll-up deletes files that it cannot explain.** A restored node would have deleted those with a measure that it had yet to hear of. A file now says how many fields it knows.
- **A repeated batch is parsed again** for its bad lines. Under the new schema a saved line could be listed as rejected, and a shipper would offer it again. The log remembers the number of fields.

## A new site with an old file

It became healthy with the file's schema, and dropped the added fields of its first batch, long after the 15 s had passed. Its `kept_from` said so, but the values had a receipt and were gone.
A hub shows each new node the schema at its start. Beginning the log with that would bind the site's files to columns that they never listed. So `AddedFieldsWait` only keeps the node at 503 until the
log has as many fields, for 15 s at most, since a site that is cut off just then must still save.

## From when a site kept a field

The time is the leader's clock in the command that stores the fleet, plus 2 s for the followers. It reaches the hubs in a new chain's first frame, and is stored in each final.
In each window's status it would have cost bytes for ever. In the fleet it would have needed both hubs for every site's return, and a final could have been shown before it.
The price is that each addition restarts every site's open windows once, as a change of leader does.
