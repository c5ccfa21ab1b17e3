# Panes kept a site's disks full for good

Area: floods and overload.

**How it showed.** Twenty queries by path and a flood filled three disks with `views-` files, beside 2 MB of records. Three
hours after the queries were deleted, every batch still got 507. The independent check of the sites' views found it.

**Cause.** Those files expire as seals advance, and full disks stop the seals.

**Fix.** Once a second, a node whose disk has less than one and a half times its reserve deletes its oldest `views-` files until
it has that again (`NodeDisk`). So they go before any record is refused. They are computed again from the records if needed.

**Cost.** On such a disk, loading a window takes longer.

**Test.** `BadDiskTest.aDiskThatIsShortLosesItsOldestPanesWithoutASealAndTheyAreComputedAgain`.

**What failed.** In a trial, deleting the panes was not enough while [the spill was not freed](spill-is-not-freed.md).
