# Finding the percentiles of many groups by rank

Area: the link.

**Problem.** A p99 for each of 50,000 domains cost 3,093 kB a site-minute: every group's histogram crossed at the seal, and the hub then named each group again to have a bucket split.
On real processes that took 90 to 140 s, where a final is promised within 30.

## The design

A sealed window with over 256 groups sends only its counts. The hub then narrows each percentile of each group, a *slot*, in rounds. `RankOrder` has the protocol.

- **Slots go by place.** Once a site has sent all its groups, both ends can sort the same keys. The first reply ends with a checksum of the keys and counts.
- **Sites hint first.** Each names the half-octave of its own percentile, and the hub picks a centre. A centre from the window before would have saved that round, but both hubs and every new leader would have had to remember the same one.
- **Nothing but the replies is stored.** An order's id is a digest of it and of all before it, and a reply is a function of that id and the site's records. Orders follow from the replies alone. So both hubs give the same orders, whichever
  leads a site. A restarted hub or a woken window plays the search again from the ledger, and a new leader from the orders, which the hub then sends in full. A returning or written-off site just leads to other orders with other ids. No search has a state to repair.
- **An answer has nothing of a search until it ends.** Showing each round would narrow bounds that a later search for other sites would widen again.
- **A site keeps no window's values.** It reads its panes for each round, until at most a million values are left in the open slots. That is three reads for a p99.
- **A reply that makes no sense,** or over a million slots, leaves the window to the merge of tails.
- **Rounds grow wider as slots close:** 4 pieces for 4,096 slots or more, and 256 for the last 64.

Splitting stays for windows with few groups and for the few candidates of a ranking. Those know their bucket already, and a fleet that is being upgraded from 0.3.0 needs it anyway.
