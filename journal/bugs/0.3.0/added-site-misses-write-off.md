# An added site never heard of its write-off

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** A site was added without a restart of the hubs, cut off and written off. When its links returned it went on giving receipts, and no final counted them.

**Cause.** The TLS handshake turned away a site that the hub's file lacked once it was out of service.

**Fix.** The handshake proves only who a node is. `SiteAdmission` decides in the hub what a site gets, so the simulator runs that rule too. One that is out of service is shown the fleet and nothing else.
Giving it a whole session would have been simpler, but a site that was taken out of the topology would then read all queries and lookups again.
A written-off site also keeps its session while earlier windows wait for it, as a retired one does.

The same handshake kept an emptied hub from catching up with a site that its file lacked (seed 4002224). While it has no fleet, a hub now takes a signed one from such a site.

**Tests.** `SiteStandingTest.aSiteThatNoHubsFileListsHearsOfItsWriteOffAndOfNoNewQuery`, `anEmptiedHubCatchesUpFromASiteThatItsFileLacks`, and
`LinkSecurityTest.aSiteThatNeitherTheFileNorTheFleetListsIsLetInSoThatItCanBeTold`.
