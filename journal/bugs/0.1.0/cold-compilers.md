# What a cold node compiles

Area: floods and overload.

**The problem.** Two sites and two hubs took 34 to 38 s to start on three cores of a slow machine. No node waits or spins: the cores are full
throughout. A site node takes 12 CPU-seconds until it serves: 3.4 in its main thread, 4.7 in the two compilers, and the rest in the
first calls of gRPC, TLS and Ratis. It loads 10,000 classes, and makes 2,000 of them for lambdas. In [the first minute of traffic](first-minute.md)
the compilers have a third of all CPU or more.

**Kept.** Hubs have the [sites' settings](../../decisions/jvm.md) for inlining and for Jetty. `bin/node-compiler.json` keeps the code that loads classes and
parses SQL from the optimising compiler. Side by side, with one site and 400 queries on three cores each, one run:

| CPU-seconds of the optimising compiler | before | after |
| --- | ---: | ---: |
| two hubs, until the traffic began | 26.0 | 13.5 |
| three site nodes, until then | 18.8 | 12.3 |
| two hubs, in 40 s of traffic | 15.7 | 8.7 |
| three site nodes, in those | 12.2 | 13.9 |

What it costs a warm hub was not measured. No test shows it; to repeat it, run `bin/skycube bench --sites 1 --queries 400` from two builds at once.

**Tried, and not kept.** One or two runs each, on a machine whose speed varied by a third between runs.

- **The JDK's ahead-of-time cache,** trained on real traffic. It halved the main thread's CPU, but the compilers took that, and answers were still 22 s
  late. Each build would need a training run and 160 MB.
- **The quick compiler alone** was best by far: two thirds of the CPU at the start, and the 15 s held. But such a node never gets faster.
  It remains the choice for demos and tests.
- **The optimising compiler only for code that runs once a record,** or **not for Netty.** Starts were cheaper, but side by side
  the first minute was no better.
- **A nice value of 10 for the optimising compiler:** 31 s late against 11. What matters is how soon the loops over records are compiled.
