# The PostgreSQL port showed a part as the whole

Area: SQL.

**Found** by two independent tests (`port-shows-backlog-as-whole`, `raised-lateness-dips-charts`). While a backlog crossed, a sum over `answers.NAME` was 19 of 5,719, and `missing_sites` was 0. With a `lateness` of a minute, a chart counted 45 of 300 requests. Neither had an error or a NOTICE.

**Causes.** Only a site in `missing` counted as lacking, and not one that is in reach but incomplete. And a question without an end never ended more than 15 s ago, whatever a site's lateness.

**Fix.** `Answer.lackingAt` adds the sites that have not completed a window 15 s after its end. Questions over answers, `missing_sites` and scrapes go by it. At the port, a site that has not sealed a question's span is lacking, unless it waits for a silent producer, which gives a NOTICE. A question's end allows each site its lateness, and `skycube sql` leaves the end to the node.

**Cost.** For its first 15 s an ended window counts as an open one, or every question without `final` would fail for some seconds of each window. One site's raised lateness ends all questions that much earlier.

**Tests.** `WholeAnswersTest`, `PostgresCoverageTest`, `PartAnswerSourceTest`.
