# A shorter manual

Area: design.

**Problem.** The manual had 53,155 words by `cat README.md docs/*.md | wc -w`, and the goal was 45,000 with the features of 0.4. Its sentences were already short, so rewording alone saved little.

**Result.** It has 44,520. Much of the saving is text that moved out of the count, as listed below. `promises.md` is unchanged, and other pages now link to it where they had repeated it. The commands of the tutorial and the walks,
the runbook's headings and numbered steps, the upgrade's steps, and the examples that tests read are all still there.

| page | before | after |
| --- | ---: | ---: |
| alerts | 2,272 | 2,066 |
| api | 3,458 | 2,173 |
| architecture | 2,315 | 1,462 |
| certificates | 1,159 | 845 |
| cli | 834 | 652 |
| console | 568 | 483 |
| cube | 1,272 | 998 |
| fleet | 2,665 | 1,729 |
| formats | 1,130 | 1,126 |
| glossary | 891 | 882 |
| ingest | 2,558 | 1,952 |
| install | 1,270 | 971 |
| kafka | 1,109 | 1,006 |
| limits | 1,140 | 892 |
| operations | 946 | 866 |
| postgres | 1,515 | 1,186 |
| runbook | 3,747 | 3,527 |
| schema | 664 | 551 |
| shipper | 2,994 | 2,483 |
| site-log | 1,933 | 1,513 |
| sql | 5,597 | 4,318 |
| tokens | 1,372 | 1,276 |
| topology | 1,131 | 1,015 |
| tutorial | 697 | 671 |
| upgrades | 386 | 374 |
| walks | 801 | 772 |

## Where the text went

| what | where |
| --- | --- |
| limits of single requests, rare replies and headers, and the names of an answer's metrics | `openapi.yaml`, which grew by 1,150 words. It had lacked `wait_for_missing` |
| internals, timers and the rarest cases | the section "The details in release 0.4" of 33 decisions, listed below |
| all that a stolen site key can do | `SECURITY.md`. The manual keeps a summary and the steps after a theft |
| options' defaults, and lists of metrics | nowhere: `--help` and the metrics' own descriptions have them |
| removing a hub that still runs, how a final is made, and why the shipper can be unsure | nowhere: the packages `hub.fleet`, `wire.vote` and `shipper` have them |
| the defaults of clusters that 0.1 founded, and queries that were cut before an upgrade | nowhere: the changelog's upgrade steps have them |

Those sections have 6,500 words. They hold each shortened passage whole, so they also repeat what the manual still says:
[alerts](alerts.md), [bounds-through-outer-sql](bounds-through-outer-sql.md), [codec](codec.md), [console](console.md), [cursors](cursors.md), [failover](failover.md), [fleet-time](fleet-time.md), [fleet](fleet.md), [followers](followers.md), [history-store](history-store.md), [hub-under-load](hub-under-load.md), [kafka](kafka.md), [like](like.md), [log-lines](log-lines.md), [log-witnesses](log-witnesses.md), [low-floors](low-floors.md), [outer-sql](outer-sql.md), [parameters](parameters.md), [parking](parking.md), [port-limits](port-limits.md), [postgres-port](postgres-port.md), [query-costs](query-costs.md), [rank-searches](rank-searches.md), [regions](regions.md), [roll-up-copies](roll-up-copies.md), [searches](searches.md), [shipper-layout-or-garbage](shipper-layout-or-garbage.md), [shipper](shipper.md), [site-expressions](site-expressions.md), [site-log](site-log.md), [sorted-segments](sorted-segments.md), [starts-on-old-disks](starts-on-old-disks.md), [tail-pages](tail-pages.md).

Dropped without a new home: the sample of Kafka's own TLS and SASL properties, two SQL examples that the cookbook nearly repeats, and the sample outputs of `skycube alerts`, `GET /v1/alerts`, `coverage` and `kept_from`.

## What was not done

- Merging `promises.md` down, as was first planned. Its full wording had just been restored, and a shorter promise is easily a weaker one.
- Leaving out the spaces around tables' bars, which `wc` counts as words. That would have met the goal's letter and helped no reader.
- Rows with two values to a cell in the table of tokens' shares. They saved 14 words, and were hard to read.

Old and new were compared by reading, and by listing each code word and number of an old page that no longer appears in the manual or in those new homes.
