# A stolen site key can fill a hub's small disk

**How it showed.** It was left over from [the limits on a site](site-fills-hub.md). We fed frames of random names, each within the limits, to a real ledger and store on disks of 150 MB
to 1 GB. One frame could make the store fail for lack of room, or pause.

**Cause.** A frame of up to 256 MB is taken however little room there was. And a site is refused only when a sixteenth of the room is left, but the store copies some hundreds of MB when it merges its files.

**Tried and undone.** A frame's totals were limited to a sixth of a small disk's room, and a site was refused once half of the room was gone and its facts were larger than the rest.
The first limit alone still let a merge fail on two of six disks. With both, the least room that was left was 26 MB of 150, 80 of 300, and 231 of 2,000.

But both count bytes before the store compresses them. The independent attack on the fix pointed out a sound site that meets them: 12,000 long paths in one batch, under a sliding query of 60 windows,
count as over 100 MB. Each new chain sends them again, so the site's finals would stop at a hub whose disk is nearly empty. That needs no thief, so it is the worse bug.

**What is left to try.** To charge a site for what its facts really take on the disk.

**Tests.** `FrameLimitTest.aSmallDiskTakesNoFrameThatCouldFillIt` and `SiteQuotaTest.aSiteIsRefusedWhileASmallDiskStillHasRoomToMergeItsFacts`, which are expected to fail.
