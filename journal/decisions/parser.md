# Reading lines: our own parser, held to Jackson's verdicts

Area: ingest and the site's log.

## The problem

A site must take 1,000,000 lines a second of 500 bytes each, and spend at most 3 CPU-seconds per million on everything,
over three nodes. That leaves about one for HTTP, hashing, parsing and encoding. Three quarters of each line are members
that we drop, but must still check.

## What was measured

`bin/skycube intake`: 500,000 generated records in batches of 2,500, one core, fastest of seven rounds. Both readers fill
the same `BatchBuilder`, so its hashing is in both figures. The machine was shared; trust the ratios.

| ns a line | ours | Jackson's streaming parser |
| --- | ---: | ---: |
| 122 bytes: the six fields | 229 | 393 |
| 502 bytes: and twelve more members | 474 | 952 |
| 134 bytes: real access logs (`--replay`) | 277 | 406 |

Jackson ran at its best here (`lab`'s `JacksonReader`): one parser for the whole body, no checks. A usable version needs a
parser for each line, to go on after a bad one. Even so it would take the whole budget on long lines. The gain is two-fold,
not the ten-fold that is often claimed for such parsers, but it is half a second per million, a sixth of a site's all.

In three real nodes at that rate (`skycube load --rate 1000000 --producers 8 --line-bytes 500 --seconds 50`, no queries,
CPU time by thread from `/proc`), the request threads took 1.15 s per million, of which 0.2 in the kernel, and the whole
site 2.75 once warm. That generator pads with one long member, which is kinder than twelve short ones. The run also
showed the builder's hash tables shrinking and growing again with every batch, since mended.

The benchmark's figures are a floor. At 200,000 short lines a second, on a machine with a load of 80 on 32 cores, the
request threads took 1.14 s per million, where parsing and encoding alone take 0.38 in the benchmark. Their samples lay
in the same places: the parser, the dictionaries and zstd, hardly in HTTP. Cold caches and shared cores are the likely
reason, but we have not shown it.

## Why it is built so

- **A line feed is the only bound.** It fits no rule of JSON, so no loop checks an index, and nothing searches for the
  line's end first. Strings are searched eight bytes at a time.
- **A body is never in memory whole.** It streams through 128 KiB, and is hashed, limited and paid for as it passes. A
  compression bomb is just a body that reaches 16 MiB.
- **The body's hash is CRC-32C beside CRC-32**, which processors compute in hardware. It need only tell a producer's two
  different bodies apart, so it need not resist an attacker.
- **The fast reader decides every line.** The plan was a fast path that hands anything odd to Jackson. But then a source
  that sends only bad lines, or only escaped ones, would cost an exception or a parser for each. Jackson now only words
  the 100 complaints that a receipt lists.
- **Eight digits at once.** A profile blamed the digit loop for 13% of a node's Java time. Without its branches a line
  takes 20 ns less (252 and 257 before, 230 and 237 after): less than the profile promised, but it is ten lines.
- **Arrays and OTLP become lines**, so there is one set of rules, and one place for bugs.

## Holding it to Jackson

`LineFuzzTest` demands the same verdict and the same values from both readers.

| search | inputs | differences |
| --- | ---: | ---: |
| Jazzer, three runs of 3 minutes (`JAZZER_FUZZ=1 bin/mvn -pl site -am test -Dtest='LineFuzzTest#*AnyBytes'`) | 4,384,324 | 0 |
| good lines with up to three changes (`bin/mvn -pl site -am test -Dtest=LineFuzzTest -Dmutations=20000000`) | 20,000,000 | 0 |

Before those runs there was one, found by a seed line: Jackson refuses half of a surrogate pair in a member's *name*,
though it takes one in a value. We follow it. Both readers share `Rfc3339`, which is tested against `java.time` instead.

## What the tests found in libraries

Both would have turned a damaged body into a receipt for part of it, or worse.

- The JDK's `GZIPInputStream` calls itself for each empty member, so a body of them overflows the stack. It also takes an
  unreadable header of a later member for the end of the input. We use Commons Compress.
- zstd-jni's input stream ended quietly when a second frame was cut short. `ZstdFrames` drives the library's streaming
  call instead, which says when a frame is whole.

## A cold node is slow

A check from outside found punctual records booked late just after a site's start, on a busy machine. The first batch of
2,500 lines at a follower took 377 to 389 ms in three starts, and the next ones 30: classes and native code were being
loaded. The seal allows 250 ms. A node now rehearses on made-up lines before it serves, and the first batch takes 55 to
57 ms. That makes the race rare; the sealing rules close it, by waiting for the requests that nodes have in hand.
