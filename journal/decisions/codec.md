# Coding the frames, and what else the bytes went on

Area: the link.

Plain rows under zstd cost 3,769 KB a site-minute on the referee's `steady`, against a target of 380. Nearly all of it is
one view, requests and errors for 50,000 domains every 5 s, and nearly all of that is names and counts that the hub could
have guessed. Byte counts below are exact. Times come from a machine shared with several times more threads than cores,
so only their proportions mean much.

## Three codecs

`skycube codecs` gives the same frames to each and checks every decoded cell. *Plain* is the baseline. *Columns* (under
`lab`) numbers each key once, and sends a bitmap and a column for each measure under zstd 9. *Learning* range-codes each
count against the key's own rate. KB a minute, after the first minute:

| view, and options | plain | columns | learning |
| --- | ---: | ---: | ---: |
| errors by domain | 4,457 | 406 | **290** |
| … `--skew 0.5` | 5,411 | 516 | **383** |
| … `--skew 1.3` | 2,415 | 245 | **170** |
| … `--domains 1000000` | 18,753 | 2,335 | **2,029** |
| … `--flood 0.07 --minutes 2` | 13,717 | 6,935 | **5,175** |
| the same view, bounded | 604 | 91 | **59** |
| … `--domains 1000000` | 6,466 | 998 | **918** |
| top 230 domains by bytes | 44.9 | 20.2 | **12.5** |
| latency histogram | 18.8 | 9.7 | **4.1** |
| a real access log (`--replay FILE --rate 230`), top paths | 24.8 | 12.1 | **6.0** |
| … its latency histogram | 4.2 | 2.6 | **0.7** |

Columns would miss the target with this one view, and its dictionaries have no bound, which flatters it on a million
domains and in a flood. It is the quicker to decode: in one run, 24 ms for the learning codec's 5 s frame, against 8 for
either of the others, most of which is building the table of cells. The best that we saw was 13 ms, where we had aimed at
10. A flood's frame of 70,000 new names takes 250 to 450 ms at each end. We took the bytes.

## How far from the floor

Knowing every domain's true rate, which no codec can, the counts of the referee's traffic (seed 7) have an entropy of 283
KB a minute. The codec takes 287. The 50,000 names have 21.2 bits each as a set, and take 21.9. Sweeping every constant of
the models (the filter's memory, the priors, the learning rates) by factors of two to ten moved the large view by under
0.1%. So no better model can gain much here, and we stopped. We first thought that we were 9% above the floor, because we
had computed it for other draws of the largest domains' popularity, which shift every other domain's share.

What mattered in the design:

- **Shares, not time.** A window's end cuts a report into two blocks of any proportion, so a block states its exposure.
- **Learned shapes.** A prediction only picks contexts, and the distribution around it is counted. Nothing says that
  requests come in clumps of three, or not at all as in a histogram.
- **Lanes.** Watched keys, whole blocks and a sealed window's remainder are learned apart.
- **One model for both directions.** The same method encodes and decodes, so the ends cannot drift apart. The round-trip
  tests passed at their first run.

What did not work:

- **Mixing contexts for every letter** took over half of the time in a flood, and made it larger: 5,588 KB against 5,551
  with mixing switched off wherever it has not paid.
- **A budget of 300,000 keys** lost to columns on a million domains, 3,113 to 2,335, since forgotten names were spelled
  again and again. Much of each key's memory was a hash index that a decoder never uses. Without it 650,000 keys take
  53 MB, where 300,000 had taken 43. Other ways of ranking keys for eviction changed nothing.

Jazzer ran 59,000 inputs on an earlier version and found nothing, but it manages only some dozens a second here. A plain
loop that flips bits in valid frames, behind the checksum, ran 2.7 million; each was decoded or refused as corrupt, the slowest in 115 ms.

## The larger waste was not in the coding

A throw-away driver ran the real uplinks and hubs in the simulator's virtual time, on the referee's traffic and queries
at full rate (three sites, seed 7), and charged each byte to its view and field. KB a site-minute, both ways, with 26
bytes of TLS and framing for each message. The 689 is from minutes two and three, the rest from two to four.

| | headline | bounded | 400 queries |
| --- | ---: | ---: | ---: |
| with the learning codec | | 172 | 980 |
| no stale ask to start a sealed window over | | 132 | 689 |
| no plan stuck on "send everything"; reports just before a slice ends; remainders in one piece | 299 | 128 | 552 |

- **Every sealed window crossed twice.** While a window was open the hub kept a wish to ask for it, in case the site did
  not report it. When the seal arrived, that wish went out before the next evaluation withdrew it. No answer was wrong, so
  no test noticed. Only a listing of the reports, one by one, showed it.
- **A top list whose first counts were too small to prune** told its sites to send everything. They then withheld nothing,
  and the hub steered only sites that withheld. One query cost 129 KB a minute that way.
- **Two halves of a report cost 12 KB more than a whole**, and a whole and a sliver 6 more. Reports now go just before a
  slice ends instead of just after a seal. The price is that finals come 5.6 s after their window's end, not 3.3.
- Watching more or fewer groups of a bounded listing against a coarser or finer sieve (0.008% to 0.013% of the records),
  or watching them for 70 s instead of 25, moved the total by under 0.5 KB. We left them.

## Bounded queries miss their target

They take 128 KB a site-minute from second 60 to 240, against 110. The first window ends at second 60, so the one-off cost
of 50,000 names falls inside that span: 40 of the 128. Later minutes cost about 85: the sealed windows' counts 47, watched
domains 14, the top list 10, percentiles 5, orders 3, and 6 for pulses, acknowledgements and TLS. Names and counts are at
their entropy, so no coding closes the gap. Sending the names during the first minute would, but that only moves bytes
out of sight. What would really save them is that all sites have much the same names: a site could send short hashes of
them, and spell only those that the hub has from nobody. That needs a round trip and a dictionary shared between chains and
hubs, and we have not built it. Orders also still spell their names, under zstd, rather than cite the chain's.

## The details in release 0.4

**What the codec costs.** Both ends of a link learn the same things from the same frames, so nothing that both can predict is sent. The codec is lossless and has no settings. `wire.codec` has the format.

- **Cost follows the number of groups, not of records.** A count by domain takes about 3.5 bits for each known domain in a report, a sum 3 bytes, and a flood's random name about 6.5.
- **Live listings with the same keys and WHERE send their counts once,** whatever their windows. Six by domain that differ in a FILTER cost about twice as much as one. A listing that is bounded, or short of room on the link, mostly sends its own.
- **Each name crosses once in a chain,** at about 3 bytes for a host name, so 50,000 domains add about 130 KB to the first minute. A chain begins anew with a new leader, a restarted hub or a damaged frame.
- **A chain remembers about 750,000 keys,** and first forgets those that came only once. That takes a hub 6 MB for 50,000 domains, and 65 MB at most.
