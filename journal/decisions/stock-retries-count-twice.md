# A stock sender's retry counted twice

Area: ingest and the site's log.

**The problem.** OpenTelemetry, Fluent Bit and syslog-ng send no sequence numbers, and send a batch again after a 503 or a timeout. With the leader
paused three times for 8 s, six such senders had 40 and 100 records doubled in two runs. Fluent Bit also takes a reply of 4,096 bytes for a failure, so
a receipt with 70 bad lines made it repeat a saved batch.

**What makes it hard.** Two honest batches can be equal, byte for byte: the same health check in the same second. To drop one loses a record, which is
worse than to double one. So equality is not enough. The site must know that the first request got no 200, and only the node that took it can know that.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Refuse producers without a name | no stock sender can number its batches |
| Take every equal body within 10 minutes for a retry | drops honest batches |
| The node that replies 503 writes "that attempt failed" to the log | it replies 503 just when the log takes nothing, so the retry can get there first |
| Write "that attempt got its 200" to the log, and take all others for failed | a second command for every batch, and a node that dies between the reply and the note makes the site drop an honest batch |
| The log saves no equal body until its node has asked the node that took the earlier one | built |

**How it works.** Each such request has an id that names its node. `RecentBodies` remembers the id beside the digest of body, token and address. An equal body
gets those ids back instead of a receipt. `UnnamedRequest` asks their nodes, which answer once the request has ended. If one has failed, the second
try claims its receipt, and the log passes that copy to the new id, so two requests can never claim one copy. A first try that is committed after its own retry meets the
same rule, and nobody is left to ask for it, so it is not saved. A body that equals no other costs one digest and 32 bytes in its log entry. One that
does crosses the log two to five times.

**A sender that has timed out** looks to a server just like one that has only shut down its sending side and still reads: both give an end of file. To take both for
failed would drop the second one's next equal batch. To take both for answered would double every timeout. So such a client gets its reply in two writes,
200 ms apart. A closed socket answers the first with a reset, and the second then fails. An interim `100` or TCP's urgent byte would probe without sending the status,
but we did not trust every client to skip those.

**Short replies.** A producer without a name gets bad lines up to 2,500 bytes, with reasons of up to 150 characters. The first version measured
them as the tree's own text, and one reply came to 3,867 bytes, since the writer escapes more. The largest is now 2,824.

**Result.** The same three pauses: 14,750 records, none doubled or lost.

**What remains.** A node that is killed takes its knowledge with it, so the batches that it had in hand can still count twice. Logging the 200 first would only move that gap.

**Tests.** `UnnamedRetryTest`, and three in `SiteApiTest`. Seven of them failed with the fixes taken out.

## Records that no answer counts

A retired site gave receipts, and a shipper spent 200 of 300 lines on them. `ServicePeriodCheck` now refuses a batch of which no record would count, as after a write-off.
To refuse every batch with one such record was rejected: a stray `ts` nine minutes ahead would block good records for nine minutes before the retirement. So a
batch that straddles `since` or `until` is saved, and its receipt says which lines to keep. A site takes no lease before its seal has reached `since`, or
the refused lines and the seal would wait for each other.

## Many tries at one paused node

An independent test paused a node while senders timed out at it again and again. With up to four tries each body was saved once, with six up to 3 times, and with ten up to 7 times.
The node wakes with all the tries in hand, and they claim the one receipt from each other in turn. A request gave up after four rounds and was saved, although it had found a failed copy in each.
Now only a round that finds none can end in that way. Each lost claim is another request's progress, so the rounds still end. A higher bound would only have needed a longer pause.
Test: `UnnamedRetryTest.aRetryCountsOnceHoweverManyOtherTriesClaimTheReceiptBeforeIt`.
