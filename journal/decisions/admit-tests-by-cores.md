# Tests begin only when the machine has cores for them

Area: clients and tests.

**Problem.** `ClusterTest` ran out of its six minutes on a host that withheld a third of the CPU, and that refused a whole submission. It takes about 100 s on four cores, also with
the commits that were refused, so it does not hang. The suite ran eight jobs with processes at once, whether each had three nodes or eleven, beside ten simulations that filled every core.
Their `nice 19` means nothing to a virtual machine's host.

**Choice.** `JobQueue` begins one job a second. A job reserves three cores for four nodes, and twice that if it has deadlines. Such jobs may reserve three quarters of the cores that the host really gives, if as many were idle in the last second.
Simulations keep to the last quarter until the last job with processes has ended. A failure prints the idle and withheld cores of its time. No test's limit or assertion has changed.

| option | why not |
| --- | --- |
| run each test of deadlines alone | Seven classes would leave the machine idle for 11 minutes. They get twice the cores instead |
| pin each job to cores of its own | Nodes need their CPU in bursts, at their starts, and shared cores serve those better |
| one budget for all jobs | I wrote that first. With CPU withheld, simulations would refill their places for ever, and a large job would wait behind them |
| go only by measured idle time | On a machine that other work fills, one job would run at a time, for hours. So two thirds of a share can always be reserved |

**Not done.** Races in the tests' set-up are as they were, and simulations still limit DuckDB's children by elapsed time.
