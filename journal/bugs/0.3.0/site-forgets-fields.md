# A posted batch without its `#Fields` line was misread

Area: clients and tests.

**Found** by an independent test of the formats. The second batch of a CloudFront file with 33 reordered columns was saved with 70 bytes for 50,000.

**Cause.** Each request is read by itself, and its lines fitted the format's own names.

| option | verdict |
| --- | --- |
| Apply the sender's last header | An agent may follow several files, so it could swap values too |
| Require a header in every batch | It would reject all ordinary CloudFront lines of agents, which drop what gets a 400 |
| Reject batches without a header from a sender that has sent this node a contradicting one | The first fix. It missed other nodes and restarts |
| **The same, by a mark in the site's log** | Chosen. The log keeps the shipper's marks already, so no format changes |

**Cost.** Each request with `format=cloudfront` waits for one more commit. A sender that goes back to the usual order needs a new name, or a header in each batch, for 8 days.

**Test.** `LineSyntaxTest.aBatchWithoutItsHeaderIsNotReadByTheFormatsOwnNamesAtAnyNode`.

A second independent test broke the fix twice. A later header in the same batch hid the contradicting one, so the reader now remembers any.
And a batch's own mark made its retry list saved lines as bad. The number saved now tells how it was read: `ResentBatchTest.aBatchsOwnHeaderDoesNotMakeItsEarlierLinesBadWhenItIsSentAgain`.
