# A catalog of bounded size, and messages that stopped nodes

Area: tests and the lab.

**The problem.** A check added 740 queries with 64 KB of SQL each. At the next reconnection the whole catalog went in one
message, sending it threw, and the hub stopped, at every start. Reading the code showed more. One changed query made a
reconnection resend everything both ways. Tombstones stayed for ever. Only the newest 1,000 look backs were kept, so each
question still cost a place in 1,000 entries that crossed again whenever catalogs differed.

## Finding the difference

Apart from the chosen one, these were judged and not measured.

| option | why not |
| --- | --- |
| All of it, in pieces | 8 MiB takes 34 s at 2 Mbit/s, for one changed query |
| A list of all ids | 32 KB each way for 4,000 queries |
| A version for each peer | A disk that is rolled back makes it false, and hubs and sites are replaced |
| A hash tree | A round trip for each level, while a starting hub waits |

**Chosen:** one round trip. Each end sends a sum for each of √n buckets, and the other lists its digests in those that differ
(`CatalogDiff`). With 4,000 queries and one change, both directions together take under 2,500 bytes (`SessionTest`). The fleet
does not wait for that round trip, because frames and proposals are judged by it. The rest goes in pieces of 32 KiB, with
about 64 KiB unconfirmed. In that test no message waits half a second behind 12 MB at 2 Mbit/s. The same window bounds what a
site puts in one Raft command. A checkpoint holds the catalog whole, and already crossed in chunks.

## Forgetting deletions

Dropping tombstones after a time brings a query back from any disk that is older. Dropping them once every node has confirmed
does so too, since a backup confirms nothing. So a deletion is never forgotten, but made small: a hub numbers its definitions
consecutively from a random start, and `DeletedIds` is a range of ids. Ranges merge in any order and need no clock. Only hubs join them, since each is [signed](../bugs/0.1.0/stolen-site-key.md). After 1,500
deletions there are 1,000 tombstones and one range; 1,000 questions leave one range (`CatalogBoundsTest`). A stored counter
would have saved the range that each start of a hub costs, but an old disk would then give out a deleted id.

Tombstones also decide [names](query-names.md). Dropping just the oldest would hand `q` to a live `q~ID`, so `NameIndex` keeps
those on which a live name depends. The catalog's digest was a sum of ids, which consecutive ids would make collide.

The bound, 20,000 queries and 8 MiB, applies only where a query is added. A merge that could refuse would never converge.

## Failing on a peer's message

`GuardedEndpoint` closes the connection on which a handler threw. A site also survives a failure in a chain that has had
orders, since a new chain needs only the cube. The simulator runs without the guard, which would hide bugs from it.
A hub's ledger cannot be thrown away like a chain, so a failure in a hub's poll stops it, unless it [concerns one window](#failing-on-one-window). If the cause is an item that
cannot be decoded or replayed, the next start sets the store aside. Every stored entry was replayed once when it was written, so
such a failure most likely means damage. If it is a bug, it can strike both hubs, and their old finals then lie only in the stores
that were set aside. For that reason no other failure sets a store aside.

`MutatedInputTest` changes one message in twelve, or one stored item, in a simulated cluster. Its first 150 seeds found two defects:

- A definition with a refresh of 0 divided by zero at a site, which keeps it in its log. Definitions are now checked when read.
- A hub hung while opening windows. I limited them to 500 a turn, and 1,500 seeds passed. But a test that dated one frame
  centuries ahead still hung, because the hub believed that frame for seconds. A leap now needs a second frame.

| message | its largest size | now |
| --- | --- | --- |
| asks and watch lists | 4,000 names of 16 KB for each window | cut at 16 MiB; the rest is ordered again |
| `LogsHeard` | 2,000 histories of 1,000 epochs | 100 sites to a message |
| copies of sheets and finals, frames | already in parts | a sheet is checked when its last part arrives |
| the fleet | 2,000 sites, with 16 losses each | one message of 2.1 MB before compression, with the longest names and all else at its bound (`LargestFleetTest`) |
| any, over 32 MiB | | breaks its connection |

## Entries and checkpoints at a site

A committed entry that cannot be applied stops all three nodes at every start. To skip it would be deterministic only among
nodes of one release, and an older node would drop a batch that a newer one gave a receipt for. So the check comes before the log.
The leader used to propose forwarded bytes unread. Now it decodes them, with every column, and takes only batches and catalog
entries (`ForwardedCommands`). That costs it one more decoding of each forwarded batch, which I did not measure. A hub's entries
and a peer's settings were already decoded and encoded again. Reading the code showed two fleets that decoded and then failed
their readers: one with a loss without an epoch, and one with a malformed list of hubs in its history. Both are refused when read.

`MutatedLogTest` changes 3,000 commands and 3,000 checkpoints, mends their checksums, and runs what is accepted through the real
replica and files. A checkpoint kept each producer's receipt as unread bytes, so damage there showed only at a later entry, at
each start. They are now read when it loads, and such a checkpoint counts as damaged.

## Failing on one window

| what fails | what the hub does |
| --- | --- |
| decoding a frame, for any reason | the site begins a new chain |
| applying totals to a window | clears the window, as it does an unused one. Its sites are missing until they have sent it again |
| evaluating a window | answers 503, tries again every 2.5 s, and copies the other hub's final answer |
| replaying a stored window | stops once, and sets the store aside |

I first let every `CorruptException` stop the hub. `WindowFailureTest` then showed that applying a peer's totals can throw one,
which would have cost the whole store. I found no real frame that makes an evaluation throw: 75 variants with extreme numbers did
not, so the test plants a histogram that the codec cannot produce. The simulator still stops at a failure to apply or evaluate.

## One site that is years ahead

A hub cannot tell whether that site's clock is wrong or its own. If it went by its own, a hub with a slow clock would show nothing
new. So it still opens windows by the site's time, but beyond its own clock only while fewer than 256 are open for each query. A
right site's windows become final and make room. The same leap also expired every final answer, so expiry now goes by the earlier
of the two clocks until a second site speaks (`SiteFarAheadTest`).

**What remains.**

- A hub on an empty disk is sent the catalog by every site that connects before it has it.
- A failure in a hub's poll outside the table above, as in steering the sites or adopting a fleet, still stops it, and may repeat.
- Well-formed lies are believed: a record's time, a number in a checkpoint, or a date on which all sites in reach agree, if they are two or more.
- A query that is added while the only site in reach is years ahead begins years ahead, and must be added again.
