# A batch that needed over 5 s was sent for ever

Area: the shipper and formats.

**How it showed.** The independent attempt to break the shipper's fixes found it by reading, and a test reproduced it. No line was lost, but none was saved either.

**Cause.** Each attempt was cut off after 5 s, whatever the batch's size, and a batch must be sent again byte for byte.

**Fix.** A node gets twice as long as its last attempt took: at least 5 s, and at most a second more for every 4 kB of the batch.

**Cost.** If a node hangs twice in a row on a large batch, the shipper may take over 10 s to try the next, and lines may then be booked late.
That [did happen](shipper-waits-at-paused-node.md), and the fix has been replaced.

**Test.** `SiteClientTest`.
