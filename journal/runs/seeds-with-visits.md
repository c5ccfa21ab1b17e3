# Four seeds whose readers come and go

Area: tests and the lab.

80 seeds of `simulate --visits`, from 9510001, broke a promise three times. [An earlier run](../decisions/unread-large-groups.md) had left one more.

| seed | broke | cause |
| --- | --- | --- |
| 9510047 | no regress | [A hidden site decided whether a customer's answer was exact](../bugs/0.3.0/hidden-site-decides-exact.md). Fixed, and the seed passes. |
| 9510044 | the first reader's promise | [The reader did not wait for a window that the sites had dropped](../bugs/0.3.0/first-reader-of-dropped-window.md). Its fix broke another test, and was taken out. |
| 9510048 | the same | [The long hold](../bugs/0.1.0/long-hold.md), still open. The top list of medians was watched already, and that hub's evaluations were wide from 224 s until the reader came at 232 s. |
| 770014 | the same | The long hold too. The last three evaluations, from 294.6 s on, were wide, and the reader came at 300.9 s. |

The judge was right in all four, and is unchanged.

**Not done.** 100 new seeds from 9610001, and 30 with `--ranks`, were to follow. The machine's load was over 100, and a seed took more than 25 s of CPU.
The first run was stopped after five minutes of CPU, and a run of its first 12 seeds ran out of time. Neither had printed a violation, but neither gave a count. The seeds with `--ranks` did not run.
The 15 seeds of `UnwatchedQueriesTest.everyPromiseHoldsThroughRandomFaultsWhileReadersComeAndGo` passed with both fixes.
