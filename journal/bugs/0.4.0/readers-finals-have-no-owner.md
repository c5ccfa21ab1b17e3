# The finals of a query over answers were lost with their source

Area: the hub.

Found by an independent test of stored finals, with four scripts. A *reader* is a standing query over `answers.NAME`.

| script | what it showed |
| --- | --- |
| `emptied-hub-loses-roll-up` | An emptied hub never copied a reader that is kept longer than its source. After two disks in turn, no hub had it |
| `deleted-source-erases-readers-finals` | A reader's earlier finals went with a source that was deleted after an edit |
| `longer-keep-loses-readers-finals` | An edit to a longer `keep` saved no earlier final |
| `backfilled-roll-up-is-never-made` | The windows that `since` adds were made only when read, and were 410 once the source had expired |

The manual admitted a fifth: a source's window could expire while its reader waited for a site, and the reader was then never final.

**Cause.** A reader had no state in the hub. Its finals lay beside its source's, or under a fingerprint that neither copying nor expiry knew, and they were made only when a source got a new final.

**Fix.** See [the decision](../../decisions/reader-finals.md).

**Cost.** Format 11 has a table of progress and a request for a page of finals. Each hub now runs the SQL of every backfilled window. An emptied hub is healthy only once it has the readers' finals.
A source's finals stay on disk beyond their time while a reader is behind or suspended. An edited reader's old source can be deleted only once a hub has made the old definition's finals.

**Tests.** `QueryLifeContractTest`, and in `ExpiredSourcesTest` those of an absent site, of the last release's finals and of the windows before a source's first.
