# An edit was called refused, and took effect later

Area: the hub.

**How it showed.** Seed 3004326 of `simulate --operators`. An operator put off a site's retirement. The hubs agreed, the sites accepted it, and a cut lost their replies.
When the old `until` had passed, the hub said that the edit was refused and changed nothing. The next ballot found the accepted version and decided it, as Paxos must.
No answer was wrong under the version that it named, but the operator had been told the opposite of what happened.

**Cause.** `FleetChangeQueue` judged a waiting change afresh whenever no vote could make progress, without regard to the proposal that it had already made.

| option | verdict |
| --- | --- |
| Withdraw the proposal | It cannot be done, since a voter that is out of reach may have accepted it |
| Hold back the refusal only of a change that was proposed | The queue forgets that at a restart, and a repeated command is a new change |
| **Refuse nothing while any proposal is open** | Chosen. A bad command is 503 with its reason, in place of 400, while a vote is stuck |

The other hub's rejection is still passed on at once, since no voter has been asked by then.
Test: `FleetVotesTest.anEditThatTheSitesMayHaveAcceptedIsNotCalledRefusedOnceItsTimeHasPassed`.

## A fault of the judge in the same run

In seed 3004156 a site was not named as missing after a long outage. The request was made during the outage, waited, and was answered 0.6 s after the site had returned and reported.
The window was the site's backlog, in which [a site in reach is not named](../0.1.0/stale-site-not-named.md). The judge had looked only at the time of the request.
It now requires the name if the cut lasted until the reply.
