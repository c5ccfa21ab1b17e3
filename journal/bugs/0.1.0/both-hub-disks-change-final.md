# A final was made again without its written-off site

Area: the hub.

**How it showed.** A window was final with 100 records of a site. The site was written off from before it, and both hubs lost their
disks. The final was then 0. It was a documented limit, and the independent check of operators' procedures reproduced it.

**Cause.** An emptied hub's denial was taken as proof that no final had been made.

**Fix.** A hub notes the time at which it found its disk empty or old, and tells the other. Once it has copied all the other's finals,
it takes over the other's time if that is earlier. A window that ended before both times, that neither hub has, and that could have
been final with records which no longer count, is 410. A write-off now records how far the hubs had heard the site, so the windows
after that, which were never final with it, are made again as before.

**Cost.** A new message, a new key, and an optional field in the fleet; the earlier format is still read. A window that could have
been made the same again is 410 too if the hubs cannot know that. Speed was not measured.

**Test.** `LostHubDisksTest.aFinalWithAWrittenOffSiteIsNotMadeAgainWithoutIt`.
