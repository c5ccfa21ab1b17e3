# Decoding frames faster, without more bytes

Area: the link.

Decoding was a hub's largest cost: about 400 ns a cell for a large listing, and several times that for small views. Each value took up to a dozen
binary choices, each looked up in a hashed table of 2 MB that belongs to one chain and so is never in the cache. Then the decoder built every key and hashed it.

Byte counts here are exact. **Times are rough:** they are thread CPU on four cores of a machine with a load of 30 to 60.

## Method

`skycube trial --record FILE` saves one site's frames, and `skycube codecs --frames FILE` codes them again. Figures leave out the first third of the frames. With 4,000 queries
(two sites, three minutes, seed 7) that part has 48,696 reports and 2.1 million cells, in 1,306 kB:

| | cells | known keys passed | kB |
| --- | ---: | ---: | ---: |
| the listing of 50,000 domains | 1,354,000 | 1,648,000 | 704 |
| histograms | 427,000 | 719,000 | 212 |
| other whole tables, with three cells on average | 157,000 | 303,000 | 234, of which exposures 18 |
| watched groups | 152,000 | 505,000 | 112 |
| headers and statuses | | | 44 |

## What was built

- **One symbol a value.** The predicted mean and variance choose a small table of frequencies, which all lanes of a chain share. A table starts from a negative binomial or normal
  prior and adapts, so nothing is trained on any traffic.
- **Numbered cells.** The decoder hands over each lane's slots and columns of longs. See [numbered-postings.md](numbered-postings.md).
- **Outlines.** A report's windows and marks are a choice among the few that other views have had at this position.
- **Shared exposure.** A small table takes the exposure that the tables before it turned out to have. That took the 18 kB to 0.6, but the counts got some 7 kB dearer.

| traffic (seed) | kB before | change |
| --- | ---: | ---: |
| headline queries (7) | 1,041 | +0.1% |
| the same, bounded (3) | 365 | -0.1% |
| 400 queries (7) | 1,108 | -1.8% |
| … skew 0.5 (4) | 1,130 | -1.4% |
| … skew 1.3 (6) | 582 | -0.8% |
| … 2,000 records a second (8) | 200 | -1.0% |
| … every second (5) | 1,963 | +0.3% |
| 4,000 queries (7) | 1,306 | -2.4% |
| the listing with a million domains, second minute | 2,072 | -2.8% |
| the listing in a flood, second minute | 5,175 | +0.1% |
| a real access log, top paths, a minute | 6.0 | 6.1 kB |

The few constants were chosen on these same recordings. Sweeping them moved the bytes by under 0.6%.

Twenty chains of the 4,000 queries took 0.206 cores to decode, and take 0.068 (`skycube ledger`).

## The distance to the floor

A symbol takes about 55 ns with its model, and a listing's cell has two. A spike with fixed tables, four interleaved rANS states and one array for each field took 15 to 23 ns a cell. So we
are still five times above it. Of the 55 ns, about 20 are the range coder's chain of a division and three dependent loads, 15 the choice of table and the raw bits, and 15 the models.
Next would be interleaved rANS, which needs the encoder to buffer a frame, and rosters laid out so that the models' loops use vector instructions.

## What did not work

- **Batches without branches.** We blamed mispredicted branches, and split each column into loops over 256 values. The listing went from 256 ms to 242.
- **A loop of its own for the symbols,** with the coder's state in local variables and all tables in one array, gained nothing: 258 ms against 245. It is not in the product.
- **No echoes in histograms** cost 1.8% with 4,000 queries. At one site, many views count the same records.
- **Echoes of small values at any price.** Values also repeat by chance, and saying so took Poisson counts just over the test's 6% above their entropy. The encoder now uses echoes only in a batch where most hit.
- **The old budget of 40 MiB** held fewer keys, since each now has its length. A bounded listing of a million domains grew by 43%, so the budget is 44 MiB.
- **Contexts of their own for each lane's new keys** gained nothing, and piled up as queries came and went.
- **Echoes only at one position** made the real log's top paths 15% larger. Most paths there are static files, whose sums repeat over time. Only the real log showed that clearly.

## Not built: fleet-wide numbers

A chain's own numbers, mapped through an array at the hub, leave one lookup by name for each key, site and window. That is a fifth of applying. Fleet-wide numbers would save it, and the spelling in a chain's
first minute, but hubs that are apart would have to agree on them. With numbers by chain there is nothing to agree on.
