# A question with a short timeout lacked every site

Area: the hub.

**Found** once by [a check of clients' requests](../../runs/last-check.md#what-is-broken), and listed as a known issue without a test.

**How it showed.** A top 30 over a span that was about to end had a `timeout` of 6 s. It got no rows, and all three sites were missing, although nothing had failed.
In the simulator, timeouts of 1.5 to 5 s gave all sites, and 6 s gave none.

**Cause.** A hub holds back an answer with wide bounds, and gives its readers the one before. For a question, that can be the answer from before any site had reported. A standing query's reader gets the
held answer later, but a question has only one reply.

**Fix.** A question takes the held answer if that has more sites. Ending the hold for all readers would have widened the bounds of a standing query that shares the window.

**Test.** `ShortTimeoutTest`.
