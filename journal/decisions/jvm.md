# The site's JVM flags

Area: ingest and the site's log.

## The problem

Under the three headline queries at 200,000 records a second, site nodes logged collector pauses of 0.5 to 1 s, and
stood at 2.3 GB resident with a 2 GB heap although they keep little. A count of CPU by thread showed something else: 70 s
into a run, the two JIT compilers had used 24 of a site's 81 CPU-seconds.

## Collectors

One site, 240 s, on 8-core virtual machines, one run each. The machines differ, so read the memory and not the CPU.

| collector | resident MB | CPU-s per million |
| --- | ---: | ---: |
| serial, 128 MB young | 1,692 | 4.64 |
| G1 | 676 | 4.76 |
| parallel | 1,785 | 6.45 |

Tables live for a few seconds, just long enough to be promoted, and the serial collector lets them fill the heap and then
stops for all of it. Side by side on one machine G1 cost 2 to 3% more CPU, its longest pause was 190 ms against 915, and
with 256 MB heaps the two took the same memory. We had chosen serial for its footprint; that was a wrong guess.

## Compiler

Each pair ran at the same time on one machine. CPU-s per million records over 240 s:

| flags | with | without |
| --- | ---: | ---: |
| compile with C2 about ten times later | 5.93 | 5.33 |
| less inlining | 4.91 | 5.15 |
| both | 6.98 | 6.63 |

Compiling later looked best at 70 s (70 CPU-seconds against 82) and was worst by the end: TLS and the log's transport
stayed in profiled code. Less inlining was 11 CPU-seconds ahead at 70 s and still 12 ahead at the end, so it saves
warm-up and costs nothing after. It is in `bin/skycube`. To repeat a pair, run `bin/skycube bench --sites 1` twice at
once, one of them with the flags in `SKYCUBE_JAVA_OPTS`; the figures above are from an outside harness with like traffic.
