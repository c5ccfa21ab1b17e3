# A restored site books records into windows that are final

Area: the hub.

**How it shows.** In the simulator, seed 100995 with `--operators`. A site goes back to old folders, and its loss is accepted. Before it has sealed up to the present again, it takes a record whose `ts` is
about a minute old. The receipt books it into a window that has been final since before the restore. Final answers stay as they are, so no final counts it.

**Cause.** The seals were lost with the records.

**Since then** such a site [waits for the hubs](../../decisions/starts-on-old-disks.md). The rest is from before that.

**Why it stays.** The site could seal up to the present before it takes a batch. But producers then send again what it has lost, and the old finals count those records already. They would be counted a second
time, as late. The site cannot tell them from new ones, and that nothing counts twice is promised even after such a loss. No change was built.

**Test.** `DataLossTest.aRecordThatARestoredSiteTakesIsNotBookedIntoAFinalWindow`.
