# Certificates of 0.3.0 let an added site give void receipts

Area: ingest and the site's log.

**Found** by an independent test on real processes, `old-certificates-give-void-receipts`. An added site without a link, and without `since` in its own file, confirmed 710 records that no final counted.

**Cause.** Only [a line in the credential](site-that-no-hub-has-followed.md) told such a site that it is no founder, and 0.3.0 wrote none.

**Fix.** A site is a founder only if its credential shows that: by the line `founding site`, or by being issued at the same instant as the authority. Having `init` add the old line would not do, since nobody need run it again.

**Cost.** A founding site whose certificates an earlier release has renewed needs a hub once after it has lost all three folders.

**Test.** `ProvisioningTest.aCredentialOfAnEarlierRelease…`.
