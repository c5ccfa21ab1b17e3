# A link's missed targets are told by time, and names only confirm

Area: the shipper and formats.

**Found** by an independent test of the shipper, which lost up to half of the lines with exit 0. It took a link to a folder, names with
`AM` and `PM` or with random ids, or foreign months with a late line in the old file.

**Cause.** Names decided which files were looked at, so each unforeseen name was a silent loss. [Three rounds of better guesses](link-with-months-loses-file.md)
had not ended that. And only a link in the path's last name counted as one.

**The rule** (`SymlinkChange`). A link leads to one file at a time. Every file around the targets is looked at, and only times can rule one out.
Numbers between the targets' can rule one in, if its times agree. What is left is the operator's to decide. The same check runs
after a pause, and when a link has come back to a known target.

**What was weighed and lost.** These were worked through on the testers' cases, and not built.

| option | why not |
| --- | --- |
| the files' creation and change times | compression and copying reset them, and an `error.log` looks like any other file |
| the times of the first and last line | one late line of an old worker makes a missed target look like a neighbour. So a file counts from a quarter of its lines to the middle |
| ask about every file in the gap | each quiet virtual host would stop the shipper. So one file of a neighbour that overlaps ours clears all with the same letters |
| rule out names that begin differently | it is another guess by name, and loses `blue`, `green`, `blue` |

**A wrong guess.** Weekdays count as numbers, so the first build held `sat.example` for a file of `sun.example`. Weekdays that both ends share must now match.

An independent test of that build found more. A link that went back to a new target lost the one between, since the present target's lines were taken to show since when the link
had led there. Only the link's own time shows that. Links behind links, and a folder link beside its targets, were not searched. A second instance's file with numbers between
was sent, although it overlapped the old target's last lines. Each is now among the tests.

A last test showed that `chown -R` passes for a change of the link, since it moves its ctime. That stays. By the time of modification, a link that was moved aside and put back
would look unchanged, and the target between would be lost in silence.

**Cost.** A neighbour in the same format that has never been busy at the same time as this log brings a question, where its name used to rule it out. So does a
missed target that lacks a number which both ends share by chance. A start after a change lists the folder, and decompresses the archives in question up to twice.

**Test.** `SymlinkTargetsTest`.
