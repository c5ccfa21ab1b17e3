# Sliding windows share their slides at the site

Area: the link.

**Problem.** Each open window of a sliding query had its own outbox, and the link thread merged every increment into all of them.
With five ordinary sliding queries at 100,000 records a second, 72% of that thread's samples were in handing out increments. Answers were 15.2 s
stale with no node down, and bounds up to 193 times as wide as the value.

**Decision.** The windows of a series keep what they withhold once, by slide (`SharedSlides`). The link and the hub are as they were.
