# A trial never became final after a site's leader was killed

Area: clients and tests.

`trial --case s0:kill@90+30` ended with "never final". Both hubs logged that the site's log was not the one that it had
reported from before.

The fault was the lab's. A trial puts a light cube under a simulated log. The cube's positions are seconds since 1970, but
the log's history gave each epoch's start in the log's own small positions. So the new leader's epoch seemed to begin far
before what the hubs had counted, and they rightly refused it.

`PlayedLogHistories` now restates the history in the cube's positions. One constant history would have been simpler, but
the hubs would then never check a new epoch in a trial. `TrialTest.answersBecomeFinalAfterASitesLeaderIsKilled` has the case.
