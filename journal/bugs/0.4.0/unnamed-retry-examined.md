# An unnamed retry cannot be told from an equal batch

Area: ingest and the site's log.

Release 0.3 listed this as a bug. [Its argument](../0.3.0/retry-doubles-after-long-outage.md#what-cannot-be-mended) was checked again, and stands.

Take two histories. In both, node A saves a body, and then stays away, and the same body arrives at node B. In the first, A's 200 reached the sender, which now sends a second, equal batch. In the second it did not, and this is a retry.
B and the log see the same in both. The first needs two saves, and the second one.

| idea | why it fails |
| --- | --- |
| A notes in the log that it will reply, or has replied | The reply and the note are not one step, and A can stop between them. Nor does A learn whether its reply arrived |
| Drop every equal body | Loses confirmed records of senders whose lines repeat, such as health checks with coarse times |
| Refuse until A is back | One dead node would stop the sender, and stock senders then drop their batches |

So the site saves the body, and the manual states that as a limit. `UnnamedRetryTest.anEqualBodyIsSavedIfTheNodeThatTookTheFirstStaysAway` runs both histories.
