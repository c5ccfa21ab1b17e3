# A stream with a bad revision, and an edit, stopped both hubs

Area: the hub.

**Found** by an independent test of tokens (`bad-after-and-edit-stop-hubs`). A customer streamed its edited query over answers with `after=junk`, and edited it to read the records. Both hubs exited.

**Cause.** A revision of the other kind of query was dropped unread when the stream opened, and parsed for the next definition, on the hub's thread. Any exception there stopped the hub.

**Fix.** `ClientRevision` checks all of `after` at the request, whatever the query's kind. And [an exception now ends only its stream, request or rule](../../decisions/failure-boundary.md).

**Cost.** A malformed `after` that an edited query used to ignore is 400. The text is parsed again for each definition, where it can no longer fail.

**Tests.** `FailingFollowerTest`, `AlertingTest.aRuleThatThrowsIsReportedAsFailingAndPagesOnceItNoLongerDoes`, `ScopedTokenTest`, `RandomRequestsTest`.
