# The failing seeds, sorted by cause

Area: tests and the lab.

About one run in 200 of `bin/skycube simulate --operators` failed, and [most had only a guessed cause](new-seeds-after-the-vote.md). Each was replayed on ace37b75 with prints of the hubs' votes, claims and witnesses,
and then again with the mends applied to that commit. 1,200 new seeds (4000001 to 4001200) added ten failures. Seed 3000750 no longer fails on that commit, and was not traced.
Each fault of the product has a scripted test, which was seen to fail without its mend.

## Faults of the product

| seeds | what broke | cause | mend |
| --- | --- | --- | --- |
| 3003153, 3004921 | No window became final again. | A witness that goes back to an old log holds an older mark than it had confirmed. The hub ignored that, and went on offering marks that did not join. One restore used up the committee's slack until the hub restarted, and a second stopped all finals. | The next offer begins where the witness says it is. |
| 4000779 | The only copy of a final was lost. | A removed hub discarded all its finals if any site had changed, and the other hub had been emptied. | It discards only those of windows that end after the first difference. |
| 4002048 | A site left an open answer at a hub that was added again. | With its finals, the hub dropped what every retired or written-off site had delivered. | It does so only for a site that the new version counts for longer. |
| 3002637 | A window that never had a final was 410. | A vote on a region needed a restored site for its quorum, so it could not know every claim, and assumed that all before the last reboot was claimed. A later write-off inherited that. | Voters keep their claims. So a version with the same voters and losses, which changes nothing before that reboot, assumes none. |
| 3001103 | The same. | A claim names five sites that are behind, and chose them by how far their finals lagged. A lost site holds all others back equally, so it was often not named, and in a large fleet hardly ever. The guess that "a claim names no query" was wrong. | Sites out of reach are named first, then written-off ones. A claim is no larger. |
| 4000051, 4000692 | A site was named as missing about 0.2 s too late. | Kept frames can leave before the site knows the hub's time. The hub then took their wait, which is rounded down, for exact. | It allows 2 s for such a frame. |
| 3000890 | A hub's removal waited for good. | The edit was outdated and asked for nothing, but the hub first waited for a lost site, whose write-off waited for the removal. | An edit that changes nothing is settled at once, and the status says how to ask. |
| 3003969 | A write-off was told that another change was being decided. | The hubs had no fleet at all. | The reply says so. |

For 3002637, two other mends lost. Counting the restored site as the one voter that may forget would use up the slack. Waiting for a quorum of sound voters would stop changes that are safe.

## Faults of the simulator

| seeds | cause | mend |
| --- | --- | --- |
| 3000025, 3000644, 3000924, 3001807, 3004659, 3004824, 4001144 | The promises exempt answers by `region` while a new region is in doubt. The checker did not. | It does, for just the windows and sites that depend on a proposal that it saw cross. The answer must come, and name them. |
| 201257, 201693, 3001518, 3002329, 3002398, 3003141 | The exemption for a hub on a doubtful disk was worked out from the list of faults. It missed a hub that was itself down again, and did not cover `after`. | It goes by what the hubs have heard of each other. It ends at most 20 s after they meet, where it was 30 s. |
| 3004439 | Readers skipped windows beyond the run's horizon. When the horizon moved, a window's first read had one second to be answered, and met the 2 s of a claim. | They read every window that has begun. |
| 201574, 4001179 | The operator stopped watching a restored site before any final had needed its log, and so before it could be refused. | It watches until a final has counted that log. |
| 4000727 | The judge counted a new site as a voter before it was one, and so missed an override. | It takes the voters from the fleet. |
| 4000314 | A site that had never joined counted as a hub's contact. | Only members count. |
| 3001414 | A query was lost with all its copies, and its owner would not take "unknown" for an answer to `DELETE`. | It does if only written-off sites have the query. |
| 3003969 | The only site was destroyed while both hubs were still empty, which the scenario means to avoid. | It waits until they have the fleet. |

## What remains

These are [known issues](../../docs/known-issues.md). The checker excuses none, but its messages name the first two.

- **`after` a final that both hubs have lost** (200984, 3003827, 3004172, 4001190). With a site away, emptied hubs may have missed an override, so their exact answer may not be the final that the client has seen.
  A final's revision holds no digest by which they could tell, and an open answer may not follow a final in any case.
- **A change of the catalog whose two copies are destroyed** (3000039, 3000394, 4000842, 4000861). A hub that reaches one site must take queries. If it then loses its disk and the site is written off, no node that remains has heard of the change.
- **A cut way up just before a slow query's report** (7100029, without `--operators`). A view may wait 7.5 s for its report, a hub hangs up on a silent sender after 7.5 s, and a tunnel then needs a handshake: 15.07 s in that run.
  Hanging up after 6 s would fit, but leaves a site's pulse only 2 s of slack on a lossy link. Pulses every 2.5 s would restore that at a cost in bytes. Neither was measured. [It has since been mended](../bugs/0.3.0/slow-refresh-cut-way-up.md).
- **A loss of a disk that is dated too late** (4001531, 4001636). An override assumes that all before that date was claimed. In one run two wrong clocks put it 300 s ahead. In the other, a hub that had been emptied and then restarted
  learnt of a version that it had not expected, and took its disk for old as of then. Moving the date back could let a second final be made, which is worse than a 410.
- **An emptied hub whose file lacks the only site in reach** (4002224). It has no fleet yet, and so does not know that site. This was found too late to be mended.

## After the mends

Seeds 4001201 to 4002400 ran with all mends but that for 4002048, and checked 2.2 million answers. Four failed: 4001531, 4001636, 4002048 and 4002224. No final differed or changed, and no bound was false.
Each of the four had a cause that had not been seen before, so more seeds will probably find more.

## A later run

After the fixes of the catalog and of a site's standing, 47 of the seeds above and in [the earlier list](new-seeds-after-the-vote.md) ran again, and 3,219 new ones:
5000001 to 5001500, 5100001 to 5101500, and the 219 from 6000001 to 6005999 that hide a hub with one of two sites. None gave a wrong answer.
Eleven failed. They were sorted by their messages, and not traced further.

| seeds | kind |
| --- | --- |
| 3000039, 4000842, 4000861, 5001008 | a new query whose two copies are gone |
| 3003827, 3004172, 4001190, 5000097, 5100624 | `after` a final that the hub cannot make |
| 4001636, 5000564 | 410 after a write-off. The second has six sites, and probably met the limit of five that a claim names |

They were traced later, on 15ffa7cf, by printing both hubs' state at the failure. Nineteen other old seeds ran again and passed, as did 3000039.

| seeds | cause | now |
| --- | --- | --- |
| 4001636, 5000564 | [A loss of a disk dated twice, and a site that a claim did not name](../bugs/0.3.0/write-off-gives-up-too-much.md) | mended |
| 4000842, 4000861, 5001008 | [A hub that was hidden with one site took a query, and both were given up](../bugs/0.3.0/refusals-that-were-tried.md#a-new-query-on-two-machines) | `OpenBugsTest.aNewQueryOutlastsTheHubAndTheSiteThatHadIt` |
| 3003827, 3004172, 4001190, 5000097, 5100624 | Both hubs had lost the final with their disks, and a site was down | `OpenBugsTest.afterAFinalIsAnsweredByEmptiedHubsWhileAnotherSiteIsAway` |
| 8002717, 8007535, which were new | The final was at the other hub, and this one reached neither that nor a quorum | `OpenBugsTest.afterAFinalIsAnsweredAtAHubThatHearsItsSiteButNoQuorum` |

In 5000097, two write-offs were asked of different hubs, and each waited for the other. The reply and the manual now say that they add up only at one hub.

## Seeds 9100001 to 9104500

These ran on four builds in turn, from 3513fab6 to 4b3dda8d. None gave a wrong answer, and six failed.

| seeds | cause | now |
| --- | --- | --- |
| 9102430 | [A hub that was passed over got no frames](../bugs/0.3.0/passed-over-hub-starves.md) | mended |
| 9101432, 9104110 | Every hub that had a query lost its disk, and every site that had it was written off | A query is promised only to be on two machines, so the checker owes none in just that case. That covers 4000842, 4000861 and 5001008 too |
| 9101355 | The judge missed an override that came 3.5 s after the site had stopped, since it still counted that site as heard | It counts only sites with a running node |
| 9103748 | The judge demanded `missing` of an answer from before the hub's reboot, while that hub had to withhold answers by region | It passes over an answer from before the 15 s, during that wait only |
| 9102528 | `after` a final that both hubs had lost, with a site away. This goes by its faults and its message | [open](../../docs/known-issues.md) |

Each of the first five passed on its own build, or on 3513fab6 where it failed alike, once just those classes were changed.
An independent review then refused two of those changes, and narrower ones took their place. With those 9101432, 9103748 and 9104110 pass, and so does 9104908, which failed like 9103748 among 500 further seeds.

| the change | what it let pass | what the judge does now |
| --- | --- | --- |
| No query is owed if both hubs have lost their disks | An emptied hub that met the other and did not regain the query | It owes none only if they never met between the losses |
| An old answer need not name a missing site | A hub that goes on serving an unchanged answer | It excuses only an answer of the hub's earlier process, while answers by region are withheld |

A second review accepted both, and asked for more, which was done. A hub that goes back to a copy with the query has not lost it, and at a meeting both hubs must have it.
The wait for regions no longer excuses a stale answer that is served, nor a wait for a site that never joined. The loss and the wait that remain excused are known issues with tests.

Of the 70 older seeds, six failed on 4b3dda8d, all with that wait for `after`: 200984, 3003827, 4001190, 5100624, 8002717 and 8007535. The fix for 4001531 [was undone](../bugs/0.3.0/write-off-gives-up-too-much.md) later.

The checker does not excuse that wait, since the 15 s are promised. An unmarked answer would take a final back, and a marked one needs a quorum. One way is left, and was not built: a final's revision
could carry a signed digest of its rows, by which a hub adopts its own equal answer as it would a copy. That changes every revision, and hashes every final.
