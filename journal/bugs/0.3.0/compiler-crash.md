# The tests' JVM crashed now and then

Area: clients and tests.

**How it showed.** In two of four runs of the lab's tests, a JVM crashed in its optimising compiler. The report that was kept names `Compile::final_graph_reshaping_walk` of Temurin 25.0.3.

**Cause.** A bug of that compiler. Both replay files show the same task: a simulated process's turn, with two calls through `Tampering`'s reflective proxy inlined into it. Only tests use that class.

| option | verdict |
| --- | --- |
| Switch off escape analysis, or the whole compiler, in tests | The product would be tested with other code than it runs with |
| **Keep `Tampering` from being inlined** | Chosen. That task can no longer arise |

**Test.** None. Fourteen runs of the test that crashed did not crash again, so the fix rests on the replay files.
