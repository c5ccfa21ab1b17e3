# Hubs that had heard no site acknowledged changes without a quorum

Area: the hub.

**What happened.** Two hubs on empty disks that heard no site took the cluster for a new one, and stored a query only with each other. It was lost if both
lost their disks again before they heard a site. A name that the sites held also got 201. Two of 2,000 operator seeds found it: 8200845 and 8201283.

**Options.**

- Keep it, so that queries can be added before any site runs. We did so at first, but it contradicts the contract, and was odd too: a change worked with
  no site, and failed with one site of three.
- Note in the secrets folder that a cluster was founded. That note can be lost with the disks, so it would only make the loss rarer.
- Wait for a quorum, as at any other time. We chose this. It removed three special cases.

**Fix.** `CatalogQuorum` finds no quorum in a fleet that is only a draft.

**Cost.** A script that adds queries before it starts the sites gets 503 until they run. Nothing else changes.

**Test:** `CatalogQuorumTest.aQueryThatSuchHubsAcknowledgeOutlastsAnotherLossOfTheirDisks`. Its neighbour expected the acknowledgement, and now expects the refusal.
