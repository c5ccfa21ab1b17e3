# A wide answer is held for over 2 s (open)

Area: the hub.

**How it shows.** An answer whose bounds are wider than promised is kept back until the one on show is 13.5 s stale. The promise is
2 s. The independent check of the hub found it.

**Cause.** Two promises pull against each other. A group rises at one site while another has no leader for some seconds, and so cannot
say how much it has of that group. Until it can, the new answer is wide. The hub must show it or hold it, and narrow bounds come first.

**Tried, and not kept.** Each was one run of `ThreeFailuresTest`, whose 23 cases pass with the long hold.

| | cases that failed |
| --- | --- |
| hold for 2 s at most | 8, with wide rankings or a listing that ceased to be exact |
| the same, while every ranking always [sends ahead](../../decisions/narrow-bounds.md#when-the-sites-are-never-all-there), so that no reply is needed | 4: two with wide rankings, that listing, and a flood's tail that crossed the link for a top list |

The second also failed the test of what a top list saves on a calm link. So caps that are always low neither keep the bounds narrow nor leave the
link room in a flood.

**What such caps cost** has since been measured: 103 kB a site-minute for a top 100 of 50,000 domains by bytes, in a trial with three sites, against 10. No cheaper threshold can do it. One large response can lift
any group into the list, so without a reply the hub must already know every group at the other sites to 2% of the hundredth row. The headline queries have about 5 kB to spare.

**What did change.** The hold is measured from a [proved time](stale-site-not-named.md). An answer that
has become overdue gives way at once to the one that is held, however wide.

**Test.** `HoldingTest.noAnswerIsHeldMoreThanTwoSeconds`, expected to fail.
