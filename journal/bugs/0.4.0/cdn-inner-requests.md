# CDNs' inner requests were counted, and CloudFront's paths stayed escaped

Area: the shipper and formats.

Found by an outside script, and by reading the makers' manuals. No CDN was run.

**How it showed.** 100 requests, of which 30 also had the line of a Worker's fetch or of a shield, counted as 130. CloudFront's `/annual%2520report.pdf` was saved so.

| format | what its maker says | now |
| --- | --- | --- |
| `cloudflare` | Requests and bandwidth are those with `ClientRequestSource = eyeball` | That. A job without the field is judged by `WorkerSubrequest` or `ParentRayID`, whose `00` we know from published logs |
| `fastly` | The default JSON has `fastly_is_edge` | Only edge lines count, so a visitor's request counts once. Fastly's invoice may have shield traffic too |
| `akamai` | A stream can have midgress, marked 1 or 2 | Only 0 counts. The member's name, `isMidgress`, is from a public program that reads such logs |
| `cloudfront` | It encodes bytes up to 32 and from 127, and 15 signs, of which `%` is one | Just those are undone. `%2F` and `%3F` cannot be its own, and stay |
| the eight of servers | Extra lines are off by default: nginx's `log_subrequest`, varnishncsa's `-b` and `-E`, Envoy's periodic lines and Traefik's `addInternals`. Caddy's and HAProxy's manuals were not read again | Unchanged. Their escapes were undone already |

**The leads.** Akamai's latency now needs all three of its times: it omits a member that has no value, so a missing part cannot be told from one that the stream lacks.
Akamai encodes spaces and bytes beyond ASCII but not `%`, so nothing can be undone. Its path `-` is probably the home page, but its manual does not say so, and a stream without paths looks the same. It stays `-`.
`cloudfront` now reads JSON lines too, and prefers `timestamp(ms)`.

## Options

| option | verdict |
| --- | --- |
| A `skip` pattern | It also matches nested members, cannot be set by `map`, and hides the line's time. The shipper knows a file by its first record among 256 lines, so an upgrade would have changed the fingerprints of files |
| **A condition on fields, `only_if`** | Chosen. The line is still mapped, and serves to recognise its file. That costs an inner line what it cost before |
| A separate `cloudfront-json`, and a hint in the error | The reason of a bad line is part of a batch's body, so a new text would have changed the body of a repeated batch |

## The upgrade

A shipper stores its batch's body, so nothing changes for it. A Kafka member converts a killed predecessor's batch anew, and the site would have refused the new body with 409.
Passing over such a batch could lose records that the old format rejected and the new one takes. So the four changed files are kept in `last-release/`, and after a 409 the member repeats the batch in that format.
The other direction cannot be mended: a member of 0.3.0 that takes over a killed newer member's batch exits with 2, and loses nothing.

74 re-saved forms of five samples gave no silent misread.

**Tests.** `CdnFormatsTest`, `InnerRequestsTest`, and `PartitionFeedTest.aBatchThatTheLastReleaseHasSavedIsRepeatedInItsFormatAndTheNextIsNot`.
