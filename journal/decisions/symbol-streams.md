# Decoding large listings by tables

Area: the link.

**Problem.** Decoding is a hub's largest cost for each cell, and one listing of 50,000 domains has over half of all cells.
[The earlier work](codec-speed.md) left 55 ns a symbol: 20 in the range coder, 15 in choosing a table and in raw bits, and 15 in the models.
The aim was half of that, for at most 6% more bytes.

Byte counts are exact. Unless stated, times are thread CPU on three cores of a machine with a load of 30 to 40, the best of eight passes,
on the last third of `skycube trial --sites 1 --queries 3 --refresh N --record FILE`.

| | time, refresh 5 s | 1 s | bytes |
| --- | ---: | ---: | ---: |
| a spike: one fading rate a key, four rANS states, tables of 11 bits for each lane | about 0.5 | | +5% |
| small counts as their own symbols in a rANS stream; the models unchanged | 0.80 | 0.70 | +0.3% |
| **and the model of rates in loops for vector instructions** | 0.53 to 0.65 | 0.51 to 0.58 | +0.3% |
| the same, with one symbol in 16 teaching its table, not one in 8 | 0.60 | | +0.5% |

The first of those two steps was measured on the last half of the frames, which at 5 s includes spelling the names.

## Why not the spike

Its 5% came from its model and from tables of 11 bits, not from rANS. It also had its own floats for each key, outside the codec's budget, and lost
them whenever keys were forgotten. So the Kalman filter and the tables of 16 bits stay, and both ways of coding share what is known of a key. A chain can
therefore begin to use the stream at any frame, when the format is confirmed. A frame without a large table has the same bytes as before.

The encoder keeps a frame's symbols and codes them backwards at its end. The tables can thus go on learning within a frame, and the states cost 12 bytes a frame.
Counts expected to reach 32, or to be nearly all of their cell's records, escape to the old coder, with its echoes between views.

## On other traffic

`skycube codecs`, errors by domain, kB a minute:

| traffic | without | with | ms a frame, with a cold compiler |
| --- | ---: | ---: | --- |
| `--skew 0.5 --minutes 3` | 383.2 | 384.3 | 8.0 to 5.0 |
| `--skew 1.3 --minutes 3` | 170.8 | 171.3 | 6.6 to 4.1 |
| the same, bounded | 48.9 | 49.6 | 0.7 to 0.6 |
| a real access log (`--replay`), whose tables are all small | the same | the same | |
| that log with its 5,011 paths as domains, at `--rate 500` | 12.8 | 13.1 | 1.1 to 2.0, in one run at the lowest priority |

The last row is the worst seen. Its 48 small frames end before the new code is compiled, so its time says little.

## What is left

By a profile at a refresh of 1 s: the stream 26%, the model of rates 22%, that of filtered counts 15%, contexts and their learning 13%.
A bare rANS loop would take 15 to 23 ns a cell, so about a factor of two remains. Sums do not use the stream: a listing with a sum gains only on its counts.

- We took a profile's 22% in the old coder for too many escapes. It had mixed in the other codec's samples.
- The loop that notes attendance is too long for the compiler to vectorize, and takes 7%.
