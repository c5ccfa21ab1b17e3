# Two stale reads just after a write-off

Area: clients and tests.

**Found** by an independent check of a record of clients' requests: the scenario `write-off`, seed 7702.

| how it showed | cause | fix |
| --- | --- | --- |
| A reader saw a site as written off at one hub. With `after`, the other hub named it as missing again | That hub learnt of the change 0.4 s later, and a revision said nothing of written-off sites | A revision lists each with a history that no log has. Only a final, or an answer with the same write-off, follows it |
| For 30 s a window was 410 with `after`, and 200 without | Readers without `after` get a followed query's answers from a cache, which kept a window that had been given up | Giving it up takes it out of the cache |

The first broke none of the four rules on regress, but it showed a client an operator's change and then took it back.
A new field in the revision would have been plainer, but 0.2.0 refuses a revision that goes on after its end. That release reads the chosen form, and applies it rightly.

**Cost.** About 20 characters in a revision for each written-off site. `after` is 503 at a hub until it has heard of the write-off.

**Tests.** The two of `ReadsAfterAWriteOffTest`. Each failed without its fix.
