# Senders that had closed their side lost or doubled batches

Area: the shipper and formats.

Both were found by an independent test of intake.

**How it showed.** A sender shut down its sending side, read the status line, and closed. Three equal batches got 200, and one was
saved. And over HTTP/1.0, each of nine bodies that had timed out once was saved twice.

**Cause.** To learn whether such a client still reads, the node wrote its reply in two parts, and took a failure of the second for
"it got no 200". But the status was in the first part, so a client could read it and then make the second fail. And the second
part was the last chunk, which HTTP/1.0 does not have, so there it never failed.

**Fix.** `HungUpClientReply` writes `HTTP/1.1 ` first, and the status and all else 200 ms later. If that fails, the client cannot
have seen the status. Any other reply that fails half way now counts as answered, since in doubt a body must be saved.

| other ways to probe | why not |
| --- | --- |
| Hold back the body's last byte | The status has gone by then, and OTLP's reply may be empty |
| An interim `100`, or a blank line | HTTP/1.0 has no interim replies, and not every client skips a blank line |

**Cost.** Jetty writes a reply's head in one piece, so this one reply is written past it, and closes the connection.

**Tests.** `SiteApiTest.anEqualBodyIsANewBatchAfterASenderHasReadNothingButItsStatus`, and the case `1.0` of
`aBodyWithoutANameIsARetryIfItsSenderGaveUpWaitingAndANewBatchIfItGotA200`.
