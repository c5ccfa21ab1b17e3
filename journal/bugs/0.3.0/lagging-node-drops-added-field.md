# A lagging follower dropped an added field

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** A column was added while one follower was paused for 20 s. Of 40 records that were sent to it well after
`kept_from`, 25 got a receipt and lost their value. The final summed 15 for 40.

**Cause.** A node parses by the schema that it has applied, and forwards the batch however far behind it is. `kept_from` was the
proposal's time plus 2 s, which only assumed that all nodes had applied it by then.

**Fix.** The batch's place in the log decides. The leader's `OutdatedBatchGuard` proposes catalogs, seals and batches under one
lock, and refuses a batch that was parsed without a field of the catalog before it, applied or only proposed. The node then parses
the body again, up to ten times in a second, and otherwise replies 503. The time for `kept_from` is read under the same lock.

## Where to check

| option | verdict |
| --- | --- |
| In `LogState`, when the entry is applied | The shortest. But a node of the last release would save what a new one refuses, so it would have to wait for `confirm-release`, and the loss would go on until then |
| At the leader, by what it has applied | Leaves out the time in which the catalog is proposed and not committed, which a slow disk makes seconds long |
| At the leader, by what it has proposed | Built. No format changes, and it also closes the race between a batch and [the seal that ends a site's service](retirement-doubles-lines.md) |

**Cost.** A new leader takes batches only once its epoch is applied, which is one commit later. Bodies without a name are now kept
until their receipt, as named ones were, so they count three times their size against the requests' budget, not two. Not measured.

**Tests.** `OutdatedBatchGuardTest`.
