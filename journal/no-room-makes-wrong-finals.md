# A leader that was short of heap and disk gave wrong finals

**How it showed.** A flooded site had disks of 260 MB. Its leader logged that it began its chain anew for lack of room, and from then on all views lacked 6,046
records. One final was 9,996 for 16,042, at both hubs. The records were intact. The independent check of floods found it, once.

**Cause,** by reading, since the log had no stack trace. The uplink took any lack of room for harm to its own tables only. But a cut also totals the records
that wait, and one that fails has lost some.

**Fix.** A failure in a cut spoils the cube, as one in any other event did already. The node stops, and totals its records anew when it starts.

**Cost.** A leader that has neither heap nor disk for a cut now stops. The site goes on with the other two.

**Test.** `InboxTest`.
