# The sites record a claim before a hub shows a final

Area: the fleet.

**The problem.** A hub showed a final without telling anyone. After a write-off and a lost disk, ten classes of timers guessed whether one had existed. The known issues
listed the cases in which they guessed wrong, each with a failing test: a hub and a site that came and went within a minute, a second process, a hidden hub.

**The decision.** A quorum of the sites records a claim first. A change of the fleet is one Paxos decision, whose first phase fences the old version and collects the claims.
A granted claim's quorum shares a site with every fence, so the next version knows of it. [The manual](../../docs/fleet.md#the-sites-vote) has the rules.

## What a claim names

| option | bytes on a link | what it gets wrong |
| --- | --- | --- |
| A digest of each final | 8 a final, and 17 million entries a month | nothing |
| Ranges of windows for each plan. This was built first. | 3 a plan and window: 60 kB a minute at 10,000 queries with windows of a minute | nothing |
| One time for each site | constant | every lagging query's windows are 410 after a write-off |
| **One time for each site, and who claimed it** | constant | a lagging query's windows are 410, but only if the claimant's disk is gone too |

The last one rests on this: a claim need only tell the cluster *whom to ask*. A *claimant* is one unbroken life of one hub's folder, named by a random number that changes when
the folder may be old. A claimant that still lives knows exactly which finals it has, and says so under the new version. So the sites need no list of queries.
A window counts as claimed only if all its sites are, so a query for one site does not claim the windows of the whole fleet. A claim names the five sites that are furthest behind.

That also turned the order round. The plan was store, claim, show, so that a crash could not leave a claim without a final. That needs a third state in the store, which
readers, streams, copies and expiry would all have to know. With claimants, a claim without a final is harmless, so the hub claims first, and what is stored may be shown, as before.

## The override

Without a quorum the hubs vote for the sites that are written off. They know what they have sent themselves, but not what a lost disk had sent. So every window that had ended
at the last loss counts as claimed. With two sites, that made a whole outage 410 whenever a hub was lost with a site, which is the commonest disaster. So of two voters, each
that a window counts must grant its claim. The survivor then knows all claims of the windows that it is in.

The first version took the other hub's consent, and then fenced the sites. The model in `lab/model` found two flaws, which no scenario test had:

- A hub could consent, lose its disk, find every voter unfenced, and claim at the sites that the other then overrode. So the consent is now renewed after the fence.
- An emptied hub took a voter's catalog for proof that it had missed nothing. But the voter may have only *accepted* an override. So it must now grant an empty claim.

A scenario test found a third. A fence went on with the first quorum that replied. If that held a site whose log had been restored, its claims could not be trusted, and
windows were given up that a third site would have spared. The fence now waits up to 2 s for the others.

## The upgrade

An earlier release made no claims, so the first vote on its fleet takes all that has ended for claimed. At first it also took every reboot for a lost disk. An upgrade on real processes
then gave 410 for a window that a write-off had touched ten seconds before, and that was still open. `EarlierFinals` now goes by that release's own notes for such windows.

## The wait after a reboot stays

We had hoped that a quorum would do for a hub whose disk may be old. Take three sites, of which b and c were overridden, and an emptied hub that hears only b and c. It gets
the same bytes as if a were merely away. To make finals in the one case is to make wrong ones in the other, which the release before did not. So such a hub still needs every site, or the other hub.
`FleetVotesTest.anEmptiedHubThatHearsOnlyAQuorumOfOverriddenSitesMakesNoFinal` has the case.

## What remains

- **An override of what still runs.** A hub that reaches a quorum for claims must make finals. The other side cannot tell it from a dead one, and must be able to go on.
  Only an override lets both sides have a quorum, and it takes the consent of every hub of the fleet. So the hidden side needs a removed hub or a second process.
- **The write-off of every site.** No site is left to record it. A hub that then loses its disk, and hears only those sites, hears what it would if it had never happened.

## What it costs

We ran three sites with the headline queries for four minutes, at 10,000 records a second each and round trips of 30 to 300 ms. It is one run of each build, on a busy machine. The
later build has the witnesses and other changes too, so the difference is not the claims' alone.

| | release 0.1.0 | with votes |
| --- | ---: | ---: |
| from a window's end to its final, 99th percentile | 21.30 s | 21.46 s |
| a site's link, kB a minute | 98.6 | 100.1 |
| the hubs' link, kB a minute for each site | 91.6 | 92.5 |

Each hub claims once for each time at which windows end. `FinalClaimsTest` shows that 100 queries need no more bytes than one, and `WantedClaimsTest` that a claim is as large with 300 sites as with 6.
Windows of 5 s cost most: the simulator counts 5.9 kB a minute for a site's claims and witnesses together, among 6 sites as among 24.

One timer stays. `TimeAway` notes a long absence, but only to decide whether removing the other hub takes `--lost`. No answer depends on it.
