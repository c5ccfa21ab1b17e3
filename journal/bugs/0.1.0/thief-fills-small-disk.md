# A stolen site key could fill a hub's small disk

Area: security.

**How it showed.** It was left over from [the limits on a site](site-fills-hub.md). We fed frames of random names, each within the limits, to a real ledger and store on disks of 150 MB
to 1 GB. One frame could make the store fail for lack of room, or pause.

**Cause.** A frame of up to 256 MB was taken however little room there was. And a site was refused only when a sixteenth of the room was left, but the store copies some hundreds of MB when it merges its files.

**Fix.** A frame's totals may take a third of the room, after half of it, or 768 MB if that is less, is set aside. 4 MB are always taken. A site is also refused once half of the room is gone, under 512 MB
are left, and its own facts are larger than that rest and than 64 MB.

**A first attempt fell short.** With only the limit on a frame, a thief that kept sending still made a merge fail on two of six disks. With both, the least room that was left was 26 MB of 150, 80 of 300,
and 231 of 2,000.

**What remains.** What a thief sends can become a final answer, as a flood does, and finals are kept for their retention. The room is measured from the hub's start, so each restart lets a thief take half of the rest.

**Cost.** A sound site meets the same limits on a hub with little room, and is then missing there until the hub has more. Both limits count bytes before compression. For fear of that the fix was undone for a while,
but the independent attack on it, with long paths under a sliding query on disks of 130 MB to 1 GB, found no sound site worse off than before.

**Tests.** `FrameLimitTest.aSmallDiskTakesNoFrameThatCouldFillIt`, `SiteQuotaTest.aSiteIsRefusedWhileASmallDiskStillHasRoomToMergeItsFacts`.
