# A retry counted twice after a link broke for 2 s

Area: the shipper and formats.

Found by an independent test of intake.

**How it showed.** One follower's connections were reset, and new ones refused, for 2 s. Of 141 retried bodies, 12 were saved twice.

**Cause.** The retry's node asked the first node once whether its request had failed, and took any error for "no". A refused
connection gives that error at once, not after the documented 6 s.

**Fix.** It asks again every 100 ms until that node has been silent for 6 s. The silence is counted from when the node was last
heard, not from the question. Otherwise each equal body would wait 6 s for a dead node, and a sender with a shorter timeout would
never get through. A node that answers its peers but has the request in hand for over 6 s is now waited for too.

**Test.** `UnnamedRetryTest.aRetryWaitsForANodeThatIsCutOffForLessThanSixSeconds`.
