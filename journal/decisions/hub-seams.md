# Cutting the hub into parts

Area: the hub.

**The problem.** All seven of the hub's packages lay in one cycle, `Links` had 800 lines and 52 public methods, and `SiteReceiver` had 44 fields. Nobody could rebuild
intake, answers or the catalog without editing the same three files. None of these changes is meant to alter behaviour or speed, and speed was not measured.

| change | why so |
| --- | --- |
| `Hub`'s 21 nested types went to `hub.model` | That alone removed every cycle in the hub |
| `Links` became seven parts, and `hub.answers` sees `LinkState` | An immutable snapshot for each turn was the other option. It would copy every site in every turn, and answers still write each site's orders. It can come with the rebuild of coverage |
| `Hub` lost `Readiness` and `StatusReporter`, and the catalog got a package | `Hub` keeps its public methods, since the process, the simulator and some 400 tests go through them |
| `SiteReceiver` lost `ChainCheck`, `SiteTraffic` and `SiteRecency` | What is left follows a chain and replies to it |
| `StoreTable` lists the first byte of every key | Each class had chosen its own letter, and nothing kept two from choosing the same |
| `PackageCyclesTest` forbids cycles | ArchUnit can freeze violations in a stored file. There were only three causes, all outside the hub, so the test names them instead |

**What is left.** `PendingAnswer` still has flags in place of states, `Answers` and `Evaluator` are large, and `Answers.sweep` visits every pending answer each 40 ms.
