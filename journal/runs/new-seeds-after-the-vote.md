# What new seeds found after the sites began to vote

Area: tests and the lab.

`bin/skycube simulate --operators --seeds 200301..201800`, on 5e32599e, with one to seven sites. No final differed or changed. These five seeds failed.

| seed | what broke | what had happened |
| --- | --- | --- |
| 200304 | an open count for a region fell from 20 to 8, with equal coverage | Both hubs were emptied at once, 2 s after one was asked for a new region, with another such edit waiting. |
| 200984 | `after` was 503 for over 15 s | Both hubs had rebooted, with ways to them cut. |
| 201257 | no answer by `region` within 15 s | Both hubs had rebooted, one had lost its disk, and their link was cut one way. |
| 201574 | an answer by `region` lacked a site's batch for over 15 s, and named the site as missing | Both hubs had been emptied twice, and that site had gone back unnoticed. |
| 201693 | an answer was missing for over 15 s | Not looked into. |

## The count that fell

The sites had accepted the new region when both hubs lost the proposal with their disks. They showed answers under the old region, and a second later ended the vote, as Paxos bids, with the accepted version.
A scripted test showed a simpler way there, which no seed had found: one hub is emptied after its consent, while the other cannot reach a quorum.

The cause of both is that a hub's consent was only on its own disk. Now a hub takes back a proposal that moves a site from whoever holds it: from a voter's signed `accepted`, and from the other hub's `HubState`.
It gives no answer by `region` before it has that state, and has waited up to 3 s for the voters.

That was not enough. Seed 201860 emptied a hub while the hubs were apart. It showed answers by region, learnt of the proposal later, and took the site out of them.
So a hub takes proposals back only before its first such answer. And a proposal whose time has passed is decided only while the other hub says that it still knows of it. Otherwise it lapses, and the edit is proposed again.

| option | verdict |
| --- | --- |
| Take back every proposal, not only those of regions | A hub would then ignore the sites that a forgotten override writes off, and could not end that vote even with all of them in reach |
| Wait for a second consent after the fence, as an override does | One hub alone could no longer end a vote, so losing the other would stop all finals |
| Answer by `region` only once every voter has replied | After both hubs have rebooted, one absent site would stop all such answers |

## The late answers

Seeds 201257 and 201693 show the documented wait: a hub on a doubtful disk has heard neither the other hub nor every site. In both, no quorum was in reach either. The causes of 200984 and 201574 are not known.

## What remains

If the other hub and every voter that has accepted are out of reach, an emptied hub hears what it would hear had nothing been proposed, and there it owes an answer within 15 s.
It cannot both answer and allow for a proposal that it has no way to know. [That argument was wrong](../bugs/0.3.0/answer-by-region-falls.md).

## 2,500 more seeds

`--seeds 3000001..3002500`, on bd00625a, checked 4.4 million answers. No final differed or changed, no bound was false, and nothing regressed. Thirteen runs failed otherwise.
The causes below come from reading their scenarios, and none was replayed with a change.

| seeds | what broke | likely cause |
| --- | --- | --- |
| 3000025, 3000644, 3000924, 3001807 | an answer with `region = … OR status = …` lacked all its sites for over 15 s | A new region was proposed, and the quorum went away before the vote. The view's id depends on all regions, so every site is in doubt. An id for each site's own region would mend it. |
| 3000394 | a deleted query came back | The deletion was on one hub and one site. The hub was emptied, the site written off, and the other hub removed. |
| 3001103 | a window that never had a final was 410 | Both hubs had rebooted before a write-off reached back over it, and a claim names no query. |
| 3000890, 3001518 | a hub's removal waited for good | It was asked of a hub that had just been emptied, whose file asks for nothing. The simulated operator does not take the runbook's further step, and the status does not suggest it. |
| 3000039, 3000750, 3002329, 3002398 | a late answer | Not traced. In each, both hubs had been restarted and at least one emptied. |
| 3001414 | a deletion never ended | Not traced. Both hubs were emptied half a second after it was asked for. |

## A further run

`--seeds 3002501..3005000`, on 21fdf287, was stopped after twelve minutes, before its end. No final had differed or changed. Ten runs had failed on late answers, windows that were not final or a procedure that did not end.
Four failed in other ways.

| seeds | traced in |
| --- | --- |
| 3002613, 3004377 | [answers-that-fell-at-one-hub.md](../bugs/0.3.0/answers-that-fell-at-one-hub.md) |
| 3004156, 3004326 | [refusal-during-a-vote.md](../bugs/0.3.0/refusal-during-a-vote.md) |
| the other ten, and those of the tables above | [causes-of-failing-seeds.md](causes-of-failing-seeds.md), which also corrects some of the guesses here |
