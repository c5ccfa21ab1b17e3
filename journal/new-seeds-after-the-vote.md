# What new seeds found after the sites began to vote

`bin/skycube simulate --operators --seeds 200301..201800`, on 5e32599e, with one to seven sites. No final differed or changed. These five seeds failed, and none is mended.

| seed | what broke | what had happened |
| --- | --- | --- |
| 200304 | an open count for a region fell from 20 to 8, with equal coverage | Both hubs were emptied at once, 2 s after one was asked for a new region, with another such edit waiting. |
| 200984 | `after` was 503 for over 15 s | Both hubs had rebooted, with ways to them cut. |
| 201257 | no answer by `region` within 15 s | Both hubs had rebooted, one had lost its disk, and their link was cut one way. |
| 201574 | an answer by `region` lacked a site's batch for over 15 s, and named the site as missing | Both hubs had been emptied twice, and that site had gone back unnoticed. |
| 201693 | an answer was missing for over 15 s | Not looked into. |

A guess for the first, which was not tested: the sites had accepted the new region, and the emptied hub showed answers under the old one before it ended that vote.
`RegionDoubt` would then have to hear of a proposal that only the voters hold.
