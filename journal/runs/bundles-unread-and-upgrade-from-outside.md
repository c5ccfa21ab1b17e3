# Bundles, unread queries and the upgrade, tested from outside

Area: tests and the lab.

The question: do the documents' promises hold on real processes for bundles, unwatched queries, the coder of large listings, and the upgrade from 0.3.0? The tester wrote none of them.

## The promises that were checked

| promise | check on each recorded answer |
| --- | --- |
| an exact answer is the SQL over the covered records, and a final over all | DuckDB 1.5 over the records that got receipts |
| bounds, `_maybe` and `unlisted` hold the truth | the same |
| every site is covered, missing or drained | by name |
| a receipt is covered within 15 s, unless its site is named as missing | on every polled answer, first reads included |
| no regress, in a stream and across hubs with `after` | sites, positions, exactness, lower bounds of counts, listed rows |
| finals are equal at both hubs and never change | sites, rows and `drained` |
| one member's flood blurs no other | no member's answer may be degraded |
| a first reader waits up to 2 s; on demand, a silent site is missing | timed and read by hand: window, scrape, `answers.NAME` by HTTP and by PostgreSQL's protocol |

## The runs

There were 112 to 142 queries. Families by `domain`, `parent_domain` and `status` had six spellings, near misses in case, spaces, quotes and NULL, overlapping lists, GROUP BY, HAVING, LIMIT,
FILTER, outer SQL, sliding windows, rules, null measures and a token with a condition. They took 108 views before they were bundled, and 32 after. Two listings had 5,000 keys that came every 5 s.
All nodes shared three cores of an overloaded machine.

| run | what happened | answers | degraded | finals | broken |
| --- | --- | ---: | ---: | ---: | ---: |
| faults, at f83dbe00 | a site cut off across the switch; members added and deleted while the hubs were apart; a leader killed; a flood on a thin link; a hub killed while a query woke, and back on an old disk; a drain across a second switch; the first hub emptied | 25,841 | 0 | 2,093 | 0 |
| upgrade, to f83dbe00 | 0.3.0, then a node of a site at a time; a hub and a site rolled back and upgraded again; the confirmation; a leader killed; a hub on its disk of 0.3.0, and a node on one from before the confirmation; a site and then a hub paused under first readers | 78,521 | 0 | 5,135 | 0 |
| flood, near 861420d4 | one member flooded on 40 kbit/s; a leader killed in it; first readers of flooded listings; each hub killed; both restarted with a site cut off | 35,814 | 282 | 2,221 | 0 |
| the faults again, at e7c465dd, after the fix below | as in the first row | 30,620 | 0 | 2,136 | 0 |

With one record in 400 taken out of its truth, the checker found 492 wrong answers among 3,000.

First readers waited 0.3 to 0.6 s on sound links, and at most 1.9 s with a site paused or flooded. One waited 2.7 s, in the first second after both hubs had restarted.
A rule among eight unread members fired after 2 s, with its site's home hub paused. Nothing was bundled before the confirmation, and `on_demand` was 409.

**Not tried:** links with delay, a hub short of memory, an Alertmanager, and more than three sites. Nothing outside shows which coder a frame used, so the listings were only large enough for the new one.

## What was mended

**A member's bounds told of other customers.** While a new leader loads a window it gives only caps, and a bundle's caps are those of its largest member. The author of bundles suspected this.
`BundleSliceTest` shows it: a count was bounded by 1,000 or by 1,000,000, as the neighbour's was. No real run got there, nor did four simulated takeovers in a flood, since a bundle's panes are small.

| option | verdict |
| --- | --- |
| bundle no query of a token with a condition | Customers are what bundles are for, and such a query can share its plan with an operator's |
| drop the caps only for plans that have such a query | It can be added to a window that has been shown |
| **use no cap of a bundle** | Chosen. For those seconds an operator's member has a null upper bound too, where it had its neighbour's |

A member's `bytes_per_minute` is still a share of the bundle's, so it tells a little of how busy all members are together.

## The changed tests and judges, read a second time

| test or judge | as strict? |
| --- | --- |
| `RowAlertJudge`'s excuse for a late page | **No; restored.** With older windows allowed to revive a resolved alert, 8 of 8 seeds passed. The judge now refuses a revival, and excuses only a window that is news: all 8 fail, and the 18 of the test pass without the bug. A second planted bug, silence that resolves, failed 1 seed of 4 |
| `FleetJudge`: a drained site counted as withdrawn | **No; restored.** That excused the rows too. Now only its entry may leave `sites`. Without any excuse 2 of 6 seeds fail, so the move does happen, and the promises now name it |
| `SlowLoadTest`'s flood during a load | **Narrower; partly restored.** It moved to a window that does not slide, since sliding ones now merge during the load. A new case has the sliding window count that flood once |
| `AddedColumnsTest`, `CatalogQuorumTest` | Stricter on acknowledging. Compiling again when the fleet comes has lost its case, since such a query is now refused |
| `DataLossTest` | Yes for known copies. The reboot that it had now needs no other hub, and is in `RebootWithoutHubTest` |
| `FleetJudge`, `Oracle`, `FullyReadAnswer` and `Producer` on drains | Yes: each excuse needs a drain that was asked for, and a window that is empty at that site |
| `AnswerDeadlineCheck`, `CheckingAnswerReader` | Yes: they excuse only a first reader's 2 s, and a site that a woken query on demand names as missing |
| `FinalsReader` | Stricter: a last read without a reply in 30 s fails |
| `ArchivesTest` | Yes. Its positions now begin at 1, since 0 marks a drained site. Real windows from before a site's first record have 1 |
| `SilentProducersTest`, deleted | Its method is gone. `DeadProducerPagesTest` and `AbsentSitesTest` check the result |
| `RouteSelectorTest`, `NumberedPostingsTest`, `DecoderFuzzTest`, and four `@KnownBug` marks removed | Stricter |
| the others, up to e7c465dd | New cases, new arguments, or `@Slow` |
