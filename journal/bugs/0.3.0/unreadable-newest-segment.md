# A node could not start on an unreadable head of its newest record file

Area: ingest and the site's log.

**Found** by an independent test of the operator's tools.

**How it showed.** The first sector of a follower's newest file of records gave a read error. The node exited with 70, and did so again at each of three more starts.

**Cause.** Each append reads the file's head, to see whether it is sorted. A failure there halted the node, and at a start the replay got there before the repair had a copy.

**Fix.** Such a file becomes a suspect, and is appended to as a plain one. The repair then verifies or replaces it. If it was sorted after all, which only a replay can meet, that
damages it further, but the other nodes have it. Skipping the write would instead harm the plain files, which may be one of only two copies. There is no cost.

**Test.** `SegmentAppenderTest`.
