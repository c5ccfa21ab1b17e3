# The format of a batch, and why it is not Parquet

Area: ingest and the site's log.

## The problem

A batch's bytes are the log's entry and the record on disk. One node encodes them; they cross the site's network twice,
are written twice on each of three nodes, and are decoded on all three. The design asked for Parquet, if its cost
allowed, so that other tools could read a site's disk.

## What was measured

`bin/skycube intake`: 500,000 generated records (122 bytes as JSON) in batches of 2,500, which is what eight producers
send at 200,000 records a second. One core, fastest round, a shared machine. The last column is one encoding and three
decodings, in CPU-seconds per million records.

| for a record | bytes | encode, ns | decode, ns | at a site |
| --- | ---: | ---: | ---: | ---: |
| **numbers bit-packed; text by dictionary, under zstd 1** | 20.9 | 148 | 64 | 0.34 |
| numbers split into byte planes, each under zstd (`lab`'s `PlaneCodec`) | 16.8 | 305 | 192 | 0.88 |
| the lines under zstd, which every node must then still parse | 24.9 | 365 | 125 | 0.74 and parsing |
| Parquet, about a batch to a row group | 19.3 | 397 | 135 | 0.80 |
| Parquet, 122,880 rows to a group | 16.8 | 292 | 56 | see below |

Parquet is written and read here by DuckDB's native code, with zstd 1. We did not measure a Java writer. Its encoding
includes building dictionaries, which ours does while parsing, so that comparison flatters us somewhat.

With batches of 12,500 (`--batch 12500`) ours takes 20.1 bytes, 111 and 48 ns. On 55,000 records of real access logs
(`--replay`), whose paths repeat and whose numbers are round, the five sizes are 10.7, 6.4, 11.2, 6.8 and 5.1 bytes.

## The choice

The first row. CPU per record is one of the three figures that matter, and disk is not. Byte planes save a fifth of the
bytes for half a second per million, a sixth of a site's whole budget.

Parquet is good only in large row groups, and a log entry cannot wait for one. So it would be a second format, into which
each of three nodes recodes its segments: 0.9 s per million, to save 4 bytes a record. Other tools get the records from
`GET /v1/records` instead.

## What it costs

Disk. 50,000,000 records took 1,004 MB on each node of a real site, or 20.1 bytes each. At 200,000 records a second, the
default 24 hours are about 360 GB a node. On the real logs, large Parquet groups are half our size, so a site that is short
of disk rather than cores would be better served by recoding old segments. The format has a version byte for that day.

One guess was wrong: that columns would be far smaller than compressed JSON. They are a sixth smaller on generated
traffic, and 4% on the real logs. What they save is parsing every line three times.
