# A test of the shipper failed by one line

Area: clients and tests.

**Found** in a run of the whole suite on crowded cores. The site had 11,280 records, and `RealSourcesTest` expected 11,279.

**Cause.** 188 connections had made 60 requests each, so the site was right. The test had read its truth before nginx had logged the last request.

**Fix.** It waits until that log has every request. Its faults and assertions are the same.
