# What became of the leads about the connectors and the console

Area: clients and tests.

The first independent tests left these leads. Those that led to a bug have files of their own.

| lead | verdict |
| --- | --- |
| A large gzip log behind a link moves totals at a restart | By the code it no longer can: after a start, every archive holds the lease until its end is seen, whatever its name |
| `shred` | An independent test ran it, and nothing was lost |
| `zstd --long=31` is called damaged | It is refused with exit 2, and the file stays. Its window of 2 GiB fits no supplied heap |
| An OTLP record's observed time beats its attribute `@timestamp` | That is as the manual says |
| A partition that is added while its member is away has no lease | [No other lease moves meanwhile](kafka-open-transaction.md) |
| A new `--group` leaves the old leases | They delay finals, and the manual's steps end them |
| Compacted topics | [Two](kafka-thinned-batch.md) [bugs](kafka-rejected-topic-compacted.md) |
| The console with written-off sites, lost and expired records, nulls, and a hub's restart | [Each has a test in a browser](console-shows-part-as-whole.md) |
| `GET http://a.example?x=1` gave the domain `a.example?x=1` | A dry run now calls that line ambiguous, so it is kept |
