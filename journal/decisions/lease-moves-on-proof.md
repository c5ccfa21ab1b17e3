# A lease moves only on proof

Area: ingest and the site's log.

**The problem.** Four tests showed finals of 0 and then far too high. Each time a connector did not know what was unread, and let its lease follow the clock.

**The rule** is in `LeaseTime`. A source may claim the time at which it saw its end, once it has read to there. Behind that it may claim at most the earliest time around its place, never counting a time in the future. What tells no time holds the lease.

A file has one writer, so its times are in order. A partition has many, and there the options were:

| option | why not, or why |
| --- | --- |
| Leave out the times that the site rejects | A clock that is two minutes ahead is accepted, and does the same harm |
| The earliest time of a batch and of all that is fetched | A busy server with a wrong clock can fill any buffer between two records of a quiet one |
| Only ends that were seen | Right, but after a stop of ten minutes a slow catch-up would outlast `producer_wait`, and the whole backlog would be late |
| **Ends, and the records' times only once the lease is behind by two thirds of `producer_wait`** | Chosen. It guesses only where waiting would soon make all records late |

**The cost.** After a short stop, a Kafka backlog's finals come together at its end. After a long one, a wrong clock could still move totals, so the guess [went to a second lease](../bugs/0.3.0/kafka-wrong-clock-in-backlog.md).
