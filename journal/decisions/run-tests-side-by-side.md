# Running the tests of all modules side by side

Area: tests and the lab.

**Problem.** The suite took 21 minutes on 32 cores, and used 200 core-minutes, so most cores idled. Maven began the lab's tests only after the site's six minutes.
It also ran simulations beside real clusters at the same priority, and real nodes that are starved take each other for dead. No test had a tag or a recorded time, so there was no quick run.

| option | verdict |
| --- | --- |
| Several Maven runs at once, by tag and module | Surefire cannot begin with the longest class unless a file of statistics lies in each module, and one class of six minutes that starts last decides the total |
| A JVM for each class | A simulator's JVM needs some 20 core-seconds to warm up, and there are over a hundred such classes |
| **A small runner over JUnit's launcher** | It packs classes into jobs of about a minute by their recorded times, and starts the longest first. Maven still compiles, and still runs single tests |

Only the last was built. Tests on the real clock keep to three quarters of the cores. Simulations run at the lowest priority on all of them, so they use what the clusters leave idle. A fixed split would waste those cores, since clusters mostly wait.

**What went wrong.** The first full run was started beside eight other builds, and took the load to 140. The low priority protects the suite's own clusters, but on a full machine its simulations then hardly advance.

**Chance failures.** All packages are now fetched before any test, and all tests take their ports from `Ports`. We read all 83 sleeps. Nearly all are the pause of a loop that polls, the length of a fault,
or a wait to show that something does *not* happen; a slow machine weakens those, but cannot fail them. `StalledHubTest`'s became an assertion.
One failure did come by chance, and was the product's: [a DuckDB child kept its memory](../runs/check-of-alerts-port-and-inputs.md) after a large statement.

`OperatorTest`'s checks still share one cluster in a set order. That cost one false alarm: an early check wrote a site off, which left the last check without a quorum.
