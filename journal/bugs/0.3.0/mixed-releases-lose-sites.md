# Sites went missing during the upgrade from ace37b75

Area: the shipper and formats.

**How it showed.** In an independent test of the upgrade, a hub took every frame for damaged while the site's leader ran the other build. The site was missing there, and began a new chain every 2 s.

**Cause.** [The recovered work](../../runs/recovered-work.md) saved 7 kB a minute by coding a long window's cell as the sum of two short ones. That changed the codec's version, but not the link's. It was written before ace37b75 counted as released.

**Fix.** The codec is that of ace37b75 again. The same work let a site send a top list's histograms as counts until the hub asked for them, which a hub of ace37b75 never does. That is gone too.

**Cost.** Those two savings, which no release had.

**Test.** `RoundTripTest.thisVersionWritesTheSameBytesOnEveryMachine` has the release's checksums again, and now says what a change would break.
