# What can grow in the fleet, the log's identity and the roll-up's copies

Area: tests and the lab.

The code that keeps an operator's slips harmless added about 13,000 lines. We read its part in the nodes, without the shipper, for
anything that grows without a bound. This is a reading, not a soak test.

## What lacked a bound

| what | how it grew | now | test |
| --- | --- | --- | --- |
| copies of a roll-up file that cannot be read | A question copied the file from a peer, failed to read it, set it aside and copied it again, without end. | A question copies each file once, and is then 503. | `RollUpCopiesTest` |
| roll-up files that were set aside | They stayed until the next start, even once expired or replaced. | A new file of the span replaces them, and they expire like the others. | `RollUpCopiesTest` |
| write-offs and accepted losses that wait for the other hub | Each waits 8 s, and any number could. | 256, and then 503. | `FleetChangesTest` |
| deletions that were answered "unconfirmed" | One for each that was never repeated. | 10,000. Beyond that all count as unconfirmed. | `UnconfirmedDeletionsTest` |
| a hub's line about hanging up | A removed hub, or a node with another's certificate, dials every 300 ms. | Each sentence once a minute, and 1,000 different ones. | `LogThrottleTest`, of the class alone |
| lines about a peer's unsound copy, and about a window whose roll-up is pending | One for each try. | They are at the level of debugging. `/health` says what the node lacks. | none |

We found the first by accident. The test for the second, with a disk that takes files but cannot open them, had not ended after
minutes. A comment in `Reader` said that each failed attempt rules out a pane, which stopped being true when questions began to fetch files.

To forget the oldest unconfirmed deletion would have been simpler, but its repeat could then delete another query of that name. To
treat all as unconfirmed costs only a 409 that asks for the query's id.

## What had one

| what | bound |
| --- | --- |
| a fleet's sites, and what a hub keeps for each | 2,000 can be added in a cluster's life |
| a site's accepted losses | 16, and then the oldest two are merged |
| replaced settings, of the fleet and of a site | 64 each |
| epochs | 1,000 in a log, and 32 in a chain's first frame, at a hub and between hubs |
| proposals | one of each hub |
| refusals and forks that a hub notes | one for each site. A node that gives up a fork sets nothing aside. |
| damaged stores of a hub | 3, and fewer if the disk is short |
| markers of a store's writes | 2 |
| seals, roll-up files, and those given up or waiting to be scrubbed | the retention |
| large sums | one for 2^23 records |
| a scrape | 64 MB, and two large ones at a time |

## What we left

A node's hint keeps one incarnation for each name that a node of its site has had, so it grows by a name and 8 bytes when a node is
renamed. To drop the names that the topology lacks would be unsafe: after one start with a misspelt name, the node would
have no record of its peer, and would confirm an outdated hint.
