# A restored hub expired finals by an old retention

Area: expiry and clocks.

**Found** by an independent test of the operator's procedures, in two forms. In both, `retention.finals` was made longer, and a hub was later restored from a backup from before that.

| how it showed | cause | fix |
| --- | --- | --- |
| The hub heard only a site that had missed the change too. It replied 410 for finals on its own disk, and a sum over `answers.NAME` lacked them | It deleted nothing while it was unsure of the fleet, but judged readers' requests by that fleet | While in doubt it serves the finals that it has, and replies 503 for the others |
| The cluster's only site was restored with it. The hub noted an expiry and told the other hub, where the finals were then 410 for good | The restored site vouched for the old fleet | A hub that does not hear the other lets nothing expire while a voter's log is unchecked after a start on doubtful folders |

The same mistake needed no restore at all. A hub that had agreed to a longer retention, and was cut off during the vote, went on expiring by the old one, and later passed that on. It now waits for the outcome.

**Cost.** Such a hub's disk grows until it hears the other hub, or that one is removed.

**Test.** `OutdatedRetentionTest`.
