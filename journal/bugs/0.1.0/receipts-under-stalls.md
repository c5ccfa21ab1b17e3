# Our fault tests never had a slow disk

Area: ingest and the site's log.

**How it showed.** The independent check of receipts ran overlapping stalls, slow disks, held and broken connections, pauses and kills at random,
and lost a receipt in two runs of three. Our own random tests had killed, paused, cut off and rolled back nodes, but every sync was quick.

**The cause** of those losses is that of [a vote](receipt-after-vote.md) or [a repeated request](receipt-on-one-disk.md) that meets a stalled disk.

**The fix** is theirs. Besides, the nodes of a `TestSite` can now have syncs that are slow, stall or fail. A small Java agent sends every sync of
the process, Ratis's included, through `FaultyDisk`. It needs only the JDK, so `bin/test` has nothing to set up.

**The test.** `RandomDiskFaultsTest` runs such disks against broken connections and elections, under twelve producers. With `ConfirmationGuard`
taken out, one of its first four seeds ended in a forked log. So it is a search, and `ConfirmationGuardTest` is what pins each known case. For a longer one:

```
bin/mvn -pl site -am test -Dtest=RandomDiskFaultsTest -Dsurefire.failIfNoSpecifiedTests=false -Dskycube.faults.seeds=20
```

**The cost.** About 45 s of the tests, beside others.
