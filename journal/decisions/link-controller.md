# The link controller: a measured rate, not a ladder

Area: the link.

## The problem

Nobody tells a site what its link can carry, and it may drop tenfold in a moment. Too much in flight makes every answer
stale, since a cheap query's report waits behind the queue. Too little leaves bounds wide and finals late for nothing.

## The two designs

**A delivery-rate budget** (`LinkBudget`). Each acknowledgement is a sample of the rate. A frame is sized to that rate, and
no more than a round trip and 200 ms is in flight. Backfill is the only probe.

**A ladder** (`lab/trials/Ladder`), after JetStream. Levels are a factor of two apart. It steps down when messages queue for
over 300 ms, and up after five calm seconds. To be fair to it, a level is a rate that the same uplink spends in the same
way, so only the control differs. It has back pressure at 2 s of queue. And one of its levels is exactly the squeezed
link's 250 kB/s. The *fine* ladder has twice as many levels, and steps up after two seconds.

## Figures

One site at 200,000 records/s with the three headline queries. A flood of 3 million keys a minute needs about 280 kB/s.
The usual flood of 2 million does not serve here: it takes 187 kB/s, which fits a 2 Mbit/s link. The squeeze is from
2,500 to 250 kB/s; the wobble is another rate from 125 to 500 kB/s every 2 to 8 s. All is in virtual time, one seed,
with no wrong answer. [docs/lab.md](../../lab/README.md#trials) defines the columns.

```
bin/skycube trial --sites 1 --minutes 2 --designs built,ladder,fine_ladder \
    --case 's0:flood=0.25@30+90 s0:squeeze@30+90' --case 's0:flood=0.25@30+90 s0:wobble=0.05@30+90'
```

| | link used | swings in 90 s | freshness p99, max | queue kB: mean, max | mean cap | final after the fault |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| squeeze, budget | 89% | 2 | 8.7, 9.1 s | 158, 1,126 | 1.4 | 6.1 s |
| squeeze, ladder | 75% | 22 | 8.6, 8.9 s | 154, 1,213 | 2.7 | 15.5 s |
| squeeze, fine ladder | 85% | 39 | 8.7, 9.2 s | 197, 1,213 | 1.2 | 10.5 s |
| wobble, budget | 75% | 11 | 7.9, 8.0 s | 125, 1,126 | 1.5 | 7.0 s |
| wobble, ladder | 50% | 21 | 7.6, 7.8 s | 83, 1,213 | 2.9 | 23.2 s |

In all five the top 100 was complete, with bounds under 0.01% wide.

![The squeeze, second by second](link-controller.svg)

- **Freshness is a draw,** with the ladder up to 0.3 s ahead. It comes from building frames late and sending the cheap views first, which both share.
- **The ladder never settles.** It can only learn that a level is too high by filling the queue, so on a steady link it
  swings every four seconds. The budget swung twice. On the wobble the link itself changes about 18 times.
- **The ladder is slow to come back.** A tenfold return is three steps or four, each after a calm. The budget doubles with
  each acknowledgement, and is final in about a third of the time.
- **A fine ladder comes close,** and its caps are even a little lower. It swings twice as often again, and is still final later.
- Both have the same worst queue, about 4 s: what was sent at the old rate before the first late acknowledgement.

## What went wrong on the way

- **The first budget believed any one late acknowledgement.** On an overloaded machine, pauses at either end then blurred
  exact queries on an idle link: only 0.83 of the answers in a real steady run on eight cores were exact. Now the rate
  falls only to the best of three late samples, and a later run of one site gave 1.0. Two are enough if they are over 2 s
  late. Virtual time could not have found this, since nothing pauses there unless told to.
- **The first ladder was a straw man.** It stepped down every 500 ms while the delay rose, also on frames that it had sent
  before its last step, and so fell from 500 to 31 kB/s each time. It used 49% and 44% of the link. Judging a step only by
  what was sent after it gave the figures above.
- **The largest queues were not the controller's.** With the rate right at 250 kB/s, frames meant to be 100 kB came out at up
  to 935 kB, every few seconds, and the mean queue was 342 kB. A report of the heavy, well-known groups costs under a byte a
  cell. `Price` took that for the price of the next report, which was of new names at six. It no longer lets one cheap
  report set the price.
- **Filling the last fifth of the link was tried and dropped.** On a thin link one frame is more than the window, so the link
  idles for a round trip after each. On an earlier commit, sending the next frame as soon as the last should have left raised the use from 81% to
  89%, and from 72% to 79% on the wobble. But two of the simulator's fault tests then failed, one of them on the width of
  bounds in a flood on a squeezed link. The likely cause is that the reply to an ask then waits behind one frame more.
  Backfill that ends a tenth sooner is not worth that. The 89% in the table is partly luck: for a while the estimate sat at
  319 kB/s, inside the slack that it allows a sample, and that too keeps two frames in flight.

## Beside the baseline, on real processes

One site at full rate under 400 queries, with its link at a tenth from second 60 to 150 and a flood from 75 to 135. Each
version had a virtual machine of 8 cores. [The list of runs](../runs/runs-of-the-first-releases.md) has the figures. The baseline stayed
fresh as well, so on this mix the gain is in bytes and in the time to final, not in freshness.

![Capacity, bytes sent, freshness and bound width, now and at the baseline](../runs/squeeze-baseline.svg)

## Not measured

Packet loss and TCP's own reaction to it; the fine ladder on the wobble; other
seeds, and so other round trips.
