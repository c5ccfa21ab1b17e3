# The referee's last runs before 0.2.0

Area: tests and the lab.

Each ran once at its full rate, on cores of its own but beside other load. The referee and all nodes shared those cores. None found a wrong row or bound.

| workload | commit | seed | cores | kB per site-minute | freshness p99, max, s | verdict |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| `crashes` | e93147c0 | 966993768 | 4 | 394 | 6.1, 10.7 | passed |
| `floor` | e93147c0 | 1123223642 | 8 | 232 | 5.9, 6.9 | passed |
| `operators` | e93147c0 | 1611963986 | 8 | 445 | 6.3, 13.1 | No promise broke. It missed 400 kB, and took 5.2 CPU-s per million records in place of 3.3 |
| `outage` | fac5c5cf | 416558444 | 4 | 320 | 7.9, 29.6 | **failed:** 1,099 late answers, and 340 that named an undisturbed site. Backfill took 340 s, and a node 3.8 GB |

The late answers that `outage` printed came just after the site's return, and the named site in the first half minute. Receipts took up to 14 s, so four cores were probably too few.
That is a guess: the run was not repeated on more. `alerts`, `squeeze`, `deluge` and `sixty` did not run on these commits.

`steady`, cut to 180 s, ran in turn with the last release on a quiet machine of 32 cores, with a new seed each time and no violation:

| | f884822 | 3b68afbc |
| --- | ---: | ---: |
| kB per site-minute | 300.5, 288.5, 300.8 | 299.6, 293.6, 304.9 |
| site CPU-s per million records | 5.95, 4.58, 4.57 | 3.80, 3.74, 3.79 |
| from a window's end to its final, p99, s | 21.9, 21.9, 22.0 | 21.7, 21.7, 21.6 |
