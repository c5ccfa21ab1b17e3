# A forged fleet in a site's log stopped that site for good

Area: security.

**How it showed.** By reading, after [hubs had ceased to believe such entries](stolen-site-key.md). A node's key can put any catalog entry into its own
site's log. A fleet with another schema stopped all three nodes with exit code 2, and again at each start, before a hub could have it dropped.
New secrets changed nothing. The only way on was to write the site off, with the records that it had confirmed.

**Cause.** A node stops if its topology and the fleet in its log disagree about the schema. It took for granted that the topology was the wrong one.

**Fix.** A cluster's schema never changes. Once a hub, or the fleet in the log, has shown a node its topology's schema, the node notes that in its folder
(`ConfirmedSchema`), and no later fleet stops it. A node without that note asks the hubs at its start, as one on an empty folder always did.
It then runs, so that a hub can have the entry dropped. A node whose topology is wrong is never confirmed, and stops as before.

**Not chosen.** A site could check the fleet's signature. But after new secrets or an upgrade it cannot check a genuine one either, and would then
have to run with a topology that may be wrong.

**Cost.** One empty file. A start without it waits up to 5 s if no hub answers: the first after an upgrade, and each at a site that has yet to hear of the fleet.
Such a node still stops on a forged fleet until it can reach a hub.

**Test.** `ForgedFleetTest`, with real processes.
