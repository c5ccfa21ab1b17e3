# The catalog goes by a quorum of the sites

Area: the hub.

**Problem.** A change was acknowledged once a second machine had it, so a write-off and one lost disk could take both copies
([the seeds](../bugs/0.3.0/refusals-that-were-tried.md#a-new-query-on-two-machines)). A removed hub that still ran with one site
[took queries, and brought them back after a 404](../bugs/0.3.0/hidden-hub-revives-query.md). Each earlier fix had added a rule: two sites for a deletion,
every site after a lost disk, a hub that owned each lookup, a list of denied names. There were nine kinds of wait, and both bugs remained.

**Choice.** One rule, in `CatalogQuorum`. A hub reads the catalog at a quorum, changes it, and has a quorum store the change. A site counts only once it has then granted an
empty claim, which it refuses after a fence. A site's vote on the fleet counts only once it and the hub have exchanged catalogs (`VoterLinks`). Entries still merge without an order.

| question | chosen | why not the other |
| --- | --- | --- |
| Read before the change, or only confirm after it? | Read first | A hub without a quorum would store changes that take effect days later. Only a new query without a lookup skips the read, while the hubs are in touch. |
| Must a voter's catalog equal the hub's? | Each must have stored what the other had when the vote came | Under ten changes a second, two catalogs are hardly ever equal at one moment. |
| Ask for the catalog together with the fence? | After the grant | That would save a round trip, but is safe only if a log applies requests in the order of their arrival. The simulator's does not. |
| A site that only the other hub hears | That hub exchanges catalogs with it on request | Not counting it would stop ballots that work today, and all changes at a hub that has lost its way to its only site. |
| Must a site store the whole catalog to confirm a change? | Only that change | A deletion would wait behind a lookup of 16 MiB. |
| What does a removed hub drop? | It shares only what it is sent, and drops the rest after its first read at a quorum | Emptying the catalog at once deletes the finals, of which it may have the only copies. |

**Kept on purpose.** `DeletedNames` and `NamedDeletionTargets` guard against a repeated `DELETE` by name, which no quorum can tell from a new one. I first deleted the second, and
made every `DELETE` of a contested name 409. That refused a request that is documented to work, so the class came back, without its conditions.

**Exceptions that remain.** Two single sites of two share none, so one counts only beside the other hub, and only while the hub is sure of the fleet. A hub of 0.3 still acknowledges at one site, so until the upgrade is confirmed a
change also takes the other hub or every site, and a removed hub keeps its entries. With no voter, a second machine is enough.

**A bug on the way.** A token's quota of queries was checked when its request came. Behind the new read, requests that came together all passed. It is now checked as the query is added.

## Cost

- A hub without a quorum takes no change. That includes a cluster whose only site is away.
- A client that adds queries one after another waits two to five times as long ([the figures](../runs/catalog-quorum-checks.md)).
- A ballot takes five round trips in place of three. If a large lookup is crossing the links just then, it waits until a quorum has that, and so do finals.
- A change that got 503 after it was made can still take effect later. So a `DELETE` that was never repeated can remove a query for which a later `PUT` got 200.
  A query that got 503 can also return after its lookup's old version was cleared away, and then has no answers. 0.3 ruled out some of these cases, by waiting for every site.

**Tests.** `CatalogQuorumTest`, `RemovedNodesEntriesTest`, `CatalogChangesTest`, and the simulator's `SimulatedQueryOwner`. That one now requires a majority of the sites at each acknowledgement,
and from three sites on a copy at a site that is not written off, at every second after it.
