# The same receipt for 500,000 producers

Area: ingest and the site's log.

A site kept each producer's newest receipt whole, within 32 MB. A receipt lists up to 100 bad lines, about 10 kB, so the
documented 130,000 names became 3,217 when every batch had such lines. An abuse check reached that in 8 s. New names then got
429 for eight days, and so did a known producer whose receipt grew.

| option | why not |
| --- | --- |
| forget the oldest producer, or shorten a stored list | either breaks the contract |
| keep the lists on disk | 10 kB for each of 500,000 names is 5 GB. It needs its own compaction, checksums and repair from peers, since records expire after a day and receipts after eight |
| parse the resent body by the present clock | a line that was too far ahead is valid later, and the texts quote the clock |
| look the first clock reading up before parsing | a follower may not have applied the first batch yet, and would have to answer 503 |
| **keep the clock reading and the format, and parse a copy of the body again** | |

The log recognises a resent body by its hash. Its bad lines follow from the body, the schema, the format and the clock reading,
and the state keeps the last two (`ParseContext`). The numbers in a receipt are still stored, never worked out again.

**Texts can change between releases,** also with Jackson's version. So the newest 4 MB of lists are still kept word for word
(`RecentRejections`), and a retry during an upgrade gets those. For the older ones, `ResentBatchTest` pins the wording of 19
kinds of bad line, and says what to do if it has to change.

**A name now costs the same whatever it sends.** It is stored as 64 bits of its SHA-256. The chance that any two of 500,000 names
share those is 7 in a billion. The bound counts names, so only a new name can be refused.

From a throwaway loop around `LogState` and `Intake`, on a machine at a load of 36:

| | |
| --- | --- |
| heap at the bound, with the 4 MB of lists | 49 to 52 MB |
| checkpoint at the bound | 21 MB |
| time to encode it, while nothing is applied | 150 to 230 ms; 360 to 810 ms in a run without large pages |
| parsing a record, without and with the copy of the body | 121 to 124 ns; 122 to 139 ns |

## Relatives

- **A producer could be forgotten early.** Its 8 days were counted from the sealed time, which is days behind for the first
  batches after a long outage. They now count from the site's clock if that is later, and so do those of the shipper's marks.
- The shipper's marks already had a bound of their own, by count, which refuses nobody.
- `SealPolicy` drops a producer after 15 s of silence, so it holds no more names than 15 s of batches bring.

## What is weak

- A checkpoint rewrites all names, every 20 s or 32 MB of log. Near the bound, receipts pause for the time in the table.
- Whoever has the ingest token can still use up the names on purpose, with 500,000 batches.
- A checkpoint of version 4 or 5 has no clock readings, so the sealed time stands in. If such a receipt's list is dropped, a
  line that was rejected for its time is then listed with another clock, or not at all.
- Once a schema's fields can change, the context must name the schema too.
