# Questions wait their turn

Area: SQL.

**Problem.** A dashboard has one token. A hub took 16 questions at a time from it and refused the rest with 429, so with eight viewers of twelve panels, 41 of 96 panels failed.

**Decision.** `QuestionQueue` makes a question beyond its token's share wait, within its own timeout. It uses the shares that every other limited thing has, so one token's queue holds up no other token.
All 96 panels were then right by HTTP, in 22 s, and at the PostgreSQL port, in 11 s. That was one run, with the whole cluster on two busy cores.

**Equal questions.** Two designs were weighed, and not timed:

- Give equal questions one place, and let each go to the hub. Equal plans share their totals there already. But each would still add an entry to the catalog, which crosses every site's link.
- Let a question take the answers of an equal one that is under way. It costs no link anything, and is what was built.

A question that joins late would get an answer that the first one's timeout has cut short. So it asks again if the answer is not settled and over half of its own time is left.
Only questions of one token are shared, so that quotas and conditions need no new rule.

The queue lies above the hub's state machine, on the askers' threads, so the simulator passes through it without ever waiting. `QuestionQueueTest` has its failures: a timeout, an asker that leaves, and a round that fails.
