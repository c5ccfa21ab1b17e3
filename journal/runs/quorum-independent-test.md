# An independent test of the quorums and of refounding

Area: tests and the lab.

The tester wrote none of this code, and worked from the manual alone, at abbebb6b. Each run had real processes, each node with its own secrets and hints, and links that could be cut.
Named producers sent about 100 records a second to each site, and readers polled every window at each hub. Every exact answer was compared with the receipts, every final with all earlier reads
of it, and each remaining site's export with its receipts. Each case ran once, on four busy cores, so no time limit was judged.

## The promises, and what was tried

| promise | tried | outcome |
| --- | --- | --- |
| Survivors keep their records, queries and finals, and what was given up never links again | Four sites on HTTPS. A hub and three sites made finals behind a partition, were given up, and could then dial again. A new hub followed | held; the windows that the lost side may have made were 410 |
| Survivors restart in any order | One hub was a minute late, and meanwhile took a query, a deletion, a lookup and finals with the given-up quorum. The other hub and a site node came from backups | held; all that the late hub had shown was kept |
| The only site can be given up, and a cluster refounded again | Both, with a new site in between, and then a hub's backup from two clusters ago | held |
| A refounding needs only a `ca.pem` | Founded by 0.3.0 and half upgraded. Both hubs and the secrets were lost. A second refounding came before the first had ended | held, but see 3 |
| An interrupted `refound` is finished by another | Ten kills, after 1 to 28 files had changed; repeats; bad names and times | held |
| A shipper keeps its lines through it | On HTTPS, with the new token and `ca.pem` 30 s late | 879 of 879 lines, each once |
| One fault stops neither finals nor changes of the catalog | At two, three and four sites: a hub killed, paused and rebooted, a site cut off, a leader killed, the hubs apart, one way cut | held |
| Only a quorum decides | Write-offs with two of three or four sites away; one of two sites; four sites with one away after both hubs' reboot | refused, made, and final, as documented |
| An acknowledged change of the catalog stays, and a retry is safe | 16 clients repeated each change at a random hub, through 14 faults: partitions, lost and restored hub disks, a write-off, and a running hub that was removed and added again. Two, three and four sites, and three of mixed releases without the removal or the loss of both disks | held, in about 1,500 acknowledged changes a run; but see 2 |
| An added site gives no receipt before a hub has followed it | Behind a cut link, with and without the `since` in its own file | see 1 |
| A site on empty folders calls nothing final that it may have lost | Cut off, and then joined | held |
| Three damaged copies are pieced together | The open file and an ended one, with the nodes stopped; once with them running | all exports were whole |

## What broke

1. **A site whose own file lacked its `since` confirmed records that no final counted.** That is [mended](../bugs/0.4.0/site-that-no-hub-has-followed.md#the-sites-own-file-may-lack-the-since), and the same run then passed.
2. **Two emptied hubs that hear no site acknowledge changes without a quorum.** After a second loss of their disks, a query with a 201 was gone, and the changes of four lookups were undone. Without that loss they all held.
   It is open, with the test `CatalogQuorumTest.aQueryThatSuchHubsAcknowledgeOutlastsAnotherLossOfTheirDisks`. The fix is three lines: `CatalogQuorum` would take no draft of the fleet for one without voters.
   But such hubs cannot tell this from a new cluster, and programs add queries to a new cluster before any site runs. Those would get 503, so the fix was written and not kept.
3. **With both hubs lost, a late `--from` left the lost sites `MISSING`,** since the earlier windows had lost their finals too. `confirm-release` then waited for those sites. A write-off from an earlier time ended the wait
   for the windows. The runbook now says which time to give.
4. **The runbook's way to undo a wrong `refound` forgot the cluster's authority.** An emptied hub then refused the sites' catalog, until told to trust it. The runbook now has the operator put back copies, and that passed.

## The changed tests

Each test that these changes replaced was compared with its earlier form. Most are as strict, or assert a refusal in place of what is now refused. These are the exceptions.

- The simulator's judge of acknowledgements asked only for half of the voters. It now asks for the quorum, and the random faults and operators pass.
- Four tests that were expected to fail now assert less than they did, since their cases have moved to the fault model.
- No test asks any more that a query outlives a `DELETE` which got 503 and was never repeated. The manual never promised that.
- `CatalogBoundsTest` now uses one name twice, where it used it over a thousand times.
