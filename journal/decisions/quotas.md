# Quotas by admission

Area: the hub.

**The problem.** One token could fill the catalog, take all 16 places for questions, and crowd a thin link.

| option | why not, or why |
| --- | --- |
| Sites share each link among owners | Quotas would have to be in the catalog, and a view has many owners. Costly views already degrade first |
| Suspend an owner's queries beyond its bytes | An acknowledged query would lose finals, just when a flood makes them matter |
| Estimate a query's bytes before taking it | They depend on the number of groups, which only the sites know |
| **Refuse what is new while the measured cost is too high** | Chosen. It needs only the meters that hubs have for each view, and no stored format |

Measuring lags by a refresh, so a burst of queries passes the limit on bytes. The limit on their number bounds that. The pages of a flooded window's tail are metered by site and not by view, so they are not counted.
