# Six witnesses for each site's log

Area: the fleet.

**The problem.** A site whose machines go back to snapshots of their memory keeps its epoch, and cannot know. A hub that was away cannot know either, and made other finals than
the first hub. The plan was to put a running digest of every counted log into each claim. But then each voter gets a digest for every site, and its share grows with the fleet.

**The decision.** Digests travel apart from claims, and each log has a committee of six voters, four of which must record it.

| option | digests that a voter gets for one window, at 6 and at 300 sites | why not |
| --- | --- | --- |
| Every digest in every claim | 6, 300 | It grows with the fleet. |
| One digest of all the logs together | 1, 1 | A hub cannot work it out again while a site is away, and a mismatch names no site. |
| One erasure-coded symbol for each voter | 1, 1 | Voters hold symbols of different times, so a hub would have to align them first. |
| **A committee of six** | 6, 6 | From eight sites on, three absent witnesses hold up a site's finals although a quorum is there. |

Only the last was built. In the simulator, with windows of 5 s, all of a site's votes with both hubs take 5,880 bytes a minute among 6 sites and 6,000 among 60, without TLS
(`VotersTest`, with `-Dskycube.votes.sites=60`). The difference is one more letter in five names. Windows of a minute need a twelfth of the messages.

Up to six sites, the committee is the whole fleet. A region with six voters witnesses its own logs, so that an outage of another region cannot hold it up.

## How a witness compares two logs

It cannot tell from two digests whether one continues the other. So a hub offers a *trail*: the marks that it knows to lie on one history. A witness takes it if either trail has the
other's newest mark. Taking any shared mark is wrong, since two histories share all before they part; the model shows that. If the trails do not meet, the hub asks the site itself, which
keeps a mark for each seal. A restored site is honest, and says that it never had that mark. A trail keeps ever fewer old marks, and the newest that still matches dates the loss.

Witnesses' trails are not signed, which would cost over 400 bytes a message. A site is refused only when so many witnesses disagree that no quorum is left, so one stolen key cannot do that.

## No migration

The plan was a log command that starts the digest. Instead it starts over from each epoch's random id. Nodes that were upgraded at different times agree from the next election on,
and no node reports before it has begun an epoch of its own.

## What failed

- A forged mark with an absurd time was stored, and stopped the hub at its next start. `MutatedInputTest` found it. Such a frame is now corrupt.
- A refused site used to hang up. With three sites or fewer, `accept-loss` may need its vote, so it now stays connected.
- We expected the witnesses to report every loss. They know only what a final rested on. Records after that can go without a mark, and open answers from the old log can fall later. Both were so before.

## What remains

With three sites, a quorum is two. Let a and b witness a's log, while c is away. Then a goes back, and forgets that it did. A hub that was away, and reaches only a and c, gets the same bytes as if a had
merely been paused since the snapshot. One hub and a quorum must make finals, so it makes another. With one or two sites, a quorum for finals can be the site alone.
From four sites on, two quorums share two witnesses, so one of them remembers.

At any size, a record that only the restored site and an absent hub knew of is lost without a trace. To close that, other sites would have to witness each receipt, and a site that is cut off must save.
Witnessing every seal would shorten that span, for twelve messages a minute on every link, but not end it.

Marks stay with their witnesses when the voters change. If a committee of six loses or gains members between two finals, its quorums share fewer witnesses until the next final renews the marks.

For a rebooted site, the witnesses can [vouch in an absent hub's place](witnesses-vouch.md).

## Why memory snapshots cannot be mended

Let a site confirm a record, and go back to snapshots from just before, with no hub in reach told of it. Every node then holds the same bytes as if the site had been paused, and the record had never come.
`SnapshotOrPowerCutTest.snapshotsThatIncludeMemoryGiveWestTheSameBytesAsAStopOfTheProcesses` shows that for the hub. Any rule that marks or withholds the final does so after the pause too.

| rule | what it would break |
| --- | --- |
| Another site witnesses each receipt, or a hub passes each old record | A site that is cut off could not save, or not take its backlog |
| A final needs both hubs to have checked the log | One hub's loss would stop all finals |
| A node takes a step of its clock for a restore | A pause of the machines gives the same step, and it comes only once the clock is set. Until then the site saves and seals |

## The details in release 0.4

**Who witnesses a log.** Equal logs give equal finals, so a hub also has each site's log *witnessed* before a final rests on it. Each frame carries a running digest of the log. The witnesses
record it, and turn away a digest of another history. If they do, the site has gone back to an old log, and is refused until you accept the loss.

A log's witnesses are the site itself and the next five voters by name, and a quorum of those must have recorded it: four of six. A region with six voters or more witnesses its own logs.
So from eight sites on, a final can also wait because three of a site's witnesses are out of reach. With two or three sites, a hub that does not hear the other needs every witness.
Once it hears it and has copied its finals, one of two sites does not wait for the other. A single site has no witness.
