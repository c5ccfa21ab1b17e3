# A rule's state follows from its windows' verdicts

Area: the hub.

**The problem.** Five scripts lost, repeated or invented a page with one edit. Each definition had a state of its own, and four special cases said what the next one inherited.

**The choice.** A query has one state. Each answer is judged with the rule of its window's definition, and an alert is known by its labels.

| question | options | why |
| --- | --- | --- |
| What is an alert's key? | Its labels, or its group under the query's first rule | The second. Labels cost a map for each row of a flood, and would change the stored digests of resolved groups. A group that the first rule cannot express has its labels as its key |
| When does an alert end whose labels are gone? | At the first new answer, or like any other | Like any other. The first is a special case, and races with the old definition's last window |
| Old and new windows end side by side after a window is shortened. Which counts? | The newer, the later to be judged, or either | Either. The newer alone drops the old windows, which the manual promises to judge. The later one flaps. So runs are kept for each rhythm, and a page ends only when no rhythm holds it |
| How does `for` cross a change of rhythm? | Start anew, or go on from a run that reaches the new one | It goes on, also across the gap before a longer window's first end |
| What judges the gap before a longer sliding window is full? | Its young first window, nothing, windows that begin before the edit, or one-time questions | Questions (`LeadInWindows`). The young window judges a ratio on less than its span, which was the false page. My first fix judged nothing, which blinds a rule for an hour after an edit from a minute to an hour. Earlier windows cannot be added, since a start has one definition |
| How often is such a question asked? | Every 10 s, or once a slide | Once a slide, since each makes every site read a whole window. So a page can be a slide late there |

**What the seeds found.** My first version kept one last end for all earlier rhythms. After two edits, the middle rhythm then held a page until the oldest had ended (seed 1051 of `RandomRulesTest`).
And an alert of a lead-in window came back from a restart with another definition's order of columns (seed 1093). Seeds 1084, 1085 and 1129 repeat a page, which is not traced.

**The stored form is unchanged.** An alert is stored with its group under the definition that last had its row, which its window's end identifies. If two definitions have that end, the stored page's labels decide.
