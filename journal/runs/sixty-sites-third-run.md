# Sixty real sites, a third time

Area: tests and the lab.

## The question

Since [the last run](sixty-sites-again.md), [windows share tails](../decisions/shared-tails.md), [a hub's return reloads nothing at sites](../decisions/hub-returns.md), [holds are shorter](../bugs/0.3.0/fresh-in-a-flood.md), and large finals are copied differently.
With sixty real sites flooded and a hub killed, do answers now stay within 12 s, is no promise broken, and is every window final at both hubs within three minutes of the flood's end?
One machine of 32 cores holds ten such sites, and the failures did not show with ten. So it takes a machine of 4 cores for each site, and one of 8 for each hub and for the readers.

## The run

One run on fac5c5cf, with a new seed. [docs/performance.md](../../docs/performance.md#sixty-real-sites) has its arguments. The seed also draws the queries, and the virtual machines' processors differ by up to a factor of two,
so small differences mean nothing, and no gain can be put down to one change.

| | 23ca418f, seed 7360 | fac5c5cf, seed 9417 |
| --- | ---: | ---: |
| freshness p50, p99, max | 3.6, 6.9, 18.5 s | 3.5, 6.5, 12.6 s |
| misses of the 15 s | 39 | 0 |
| the flood's end to the listing's last final, at the hub that stayed up | 91 s | 66 s |
| the same at the hub that was killed | over ten minutes | 110 s |
| receipt p99 | 182 ms | 166 ms |
| kB per site-minute | 4,167 | 4,138 |
| busier hub | 1.9 cores, 7.3 GB | 1.8 cores, 6.1 GB |
| a site: CPU per million records; largest node | 4.3 s; 4.4 GB | 3.7 s; 3.3 GB |

- **The 12 s are missed,** by 0.6 s. We did not trace the stalest answer.
- **The report found no broken promise,** and all 63 machines finished. It does not check the bounds of open answers.
- **The three minutes are met at both hubs.** A script asked each hub for all 4,279 windows that ended during the traffic. All were final in its first pass, which ended 122 s after the flood.

The audit skips the flooded listing, so the script also asked both hubs for its two minutes every 2 s. The times are from the start. The flood ended at 360 s, and east was away from 335 to 360 s.

| minute | rows | final at west | final at east |
| --- | ---: | ---: | ---: |
| 240 to 300 s | 120,031,383 | 356 s | 470 s |
| 300 to 360 s | 119,842,129 | 426 s | 442 s |

The hubs agreed on `row_count`, `revision`, `sites` and the first 1,000 rows. Those rows were not compared with the records.
After its return, east answered 503 for the first minute until it had that final. It gave an open answer for the second from 378 s.
