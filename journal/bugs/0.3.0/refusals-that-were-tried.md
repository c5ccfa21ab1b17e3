# Refusals that would keep finals equal, and what they broke

Area: clients and tests.

Four known issues rest on two histories that a hub cannot tell apart: [three of differing finals](../../decisions/claims.md#what-remains), and a lost query. So each can be mended only by refusing in the harmless history too.
Until now that had been argued, and not tried. Each refusal was built, in one line, and run against the scripted tests of its part. None was kept.

## Finals

| harmful history | harmless twin | refusal | result |
| --- | --- | --- | --- |
| A removed hub runs out of sight, with a quorum that was overridden | One hub and one site are down | A hub that does not hear the other needs every voter's grant (`ClaimSender.isGranted`) | It mends the case. Six of 71 tests fail, since a hub with a quorum makes no final |
| [A site of three goes back to a snapshot](../../decisions/log-witnesses.md#what-remains), and its only witness is away with the other hub | The same | The same | Even the first final is no longer made |
| Every site is written off unheard, and an emptied hub hears them all | A hub is rebooted while the other is down | Such a hub makes no final until it hears the other (`MissedChangeCheck.poll`) | Five of 40 fail. It cannot even remove a lost peer, since it first has to regain its finals |
| The same | Every site is really lost | An override needs a site that stays (`Electorate.decides`) | Two of 65 fail. A cluster whose only site is lost can never be changed again |

The first refusal comes closest, and clusters of two sites have it. But a fleet of 60 has a site away much of the time, so one dead hub would stop every final that does not need that site, and the alerts that wait for them.
The bug takes an operator who gives up a hub and a majority of the sites that all still run.

No quorum in between helps. If an override needs k sites that stay, a lone hub must reach all but k - 1. With k = 2 it could miss one site of 60, and a cluster of three could override nothing.

The side that overrides could also withhold its own finals, for windows that count none of the sites which it hears. That was not built: after a real disaster, a query on the lost region would be 410 for good,
also with new sites there, and a second process of a hub would still get through.

## A new query on two machines

The seeds 4000842, 4000861 and 5001008 have one cause. A hub is hidden with one site, and acknowledges a query. That hub is removed and loses its disk, and the site is written off.
What the other nodes have heard is then the same as if there had been no query.

So only the acknowledgement can be withheld. With two sites needed in place of one (`CatalogUpToDateCheck.isStoredElsewhere`), that request is 503, and seven other tests of 40 fail: a hub that reaches one site takes no query or lookup,
which the manual promises. And it only moves the loss to a hub and two sites. No number of copies outlasts the loss of them all.
