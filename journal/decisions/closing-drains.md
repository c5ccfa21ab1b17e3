# A drain first closes the time before it

Area: the fleet.

**The problem.** [A drain](drains.md) refused every batch from its first moment, and sealed at once. A source that lags by 25 s lost [three windows' records](../bugs/0.4.0/drain-ignores-lateness.md) to a later one, with no mark.

**The decision.** The drain cuts by the records' times, and not by their arrival. Until the log has sealed the drain's start, it takes each batch that has no record from then on, and seals as usual.

- A batch that reaches into the drain is refused whole. Its producer is then stuck, and may have had earlier records. So the rest of that time is marked with `silent_producers`.
- A lease holds the seal until its producer has been refused, since it can get no further. It does so for `producer_wait` at most, and not beyond the drain's end.
- The command still returns within 25 s. A site that is switched off earlier loses nothing: those windows wait, and it takes their records when it returns.

| option | why not |
| --- | --- |
| Only mark the finals | A CDN's export would lose a whole lateness of records to a later window at every drain |
| Begin the drain a lateness later | At any cut by arrival, the records of one lateness are on their way |
| Have the command wait | The lateness may be an hour, and the command promises 25 s |
| Take a batch that reaches into the drain | The log has promised by then where it has booked, and the fleet may have made those windows final |
| Save only a batch's earlier records | A receipt is for a whole batch |
| End a short drain on time, and mark what it cuts off | Ten minutes of work would make an hour of records late |

**What had to be left out.** A request that got 503 holds the seal for 15 s, and so does a producer that has stopped advancing. Refused producers retry, so each drain would have used up the command's 25 s.
Neither holds once a batch was refused, and those finals are marked anyway.

**Cost.** A drain lasts at least the lateness. A site with steady traffic marks the last slices before each drain, as one with leases did already.
