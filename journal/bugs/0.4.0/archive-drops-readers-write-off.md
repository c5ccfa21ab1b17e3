# An archive of a query over answers dropped a write-off

Area: the hub.

Found by an independent test of stored finals, with the script `archive-drops-readers-write-off`. After the hour, a question over a query that looks back lost `written_off`, so a short sum seemed to cover the site.

**Cause.** An archive's headings did not store the names. They were worked out from the fleet, leaving out each site that the final covers. But a final over several windows can cover a site in some and lack it in others.

**Fix.** Such archives store the names (`ReaderArchiveHeadings`), and lie under the query's own fingerprint. They are only copies, so those of 0.4.0 are ignored and made again.

**Cost.** Until the release is confirmed, a question reads these finals one by one. Afterwards the first question about each older hour archives it.

**Test.** `QueryLifeContractTest`, with its sliding reader.
