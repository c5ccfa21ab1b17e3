# The last checks of 0.4, and those that did not run

Area: tests and the lab.

All but the timed comparisons shared one machine of 32 cores. Its load was mostly 90 to 240, and its host withheld up to 40% of the CPU. So few time limits could be judged.
The mistake was ours too: we began nine outside scripts at once on ten cores, and later the suite beside three other checks. Both gave false failures, and cost the time that the long checks needed.

| check | commit | result |
| --- | --- | --- |
| [A tester's record against the promises](last-check-of-0.4-promises.md) | up to 2e50876c | One wrong bound, which is mended. Two runs after that had no wrong answer, and both missed some time limit |
| [The outside scripts of earlier bugs](outside-scripts-before-0.4.md) | several | 126 of 225 pass, 3 are unsettled, and 96 did not run |
| [Three releases side by side](three-releases-side-by-side.md) | 803b8b65 | No violation in twelve runs |
| [100 to 300 sites on many machines](three-hundred-different-sites.md) | 8e91902e | 300 fail |
| `simulate --operators`, seeds 9500001 to 9500600 | cb2249bb | No violation in 780,740 answers |
| `simulate --visits`, seeds 9510001 to 9510080 | about ca48453e | [Three violations](seeds-with-visits.md), of which the regress is mended |
| The same with `--ranks` | the same | One regress and four late first readers. The seeds were not kept, so that these have the same causes is a guess |
| The same with `--siblings --takeovers` | the same | The simulator ran out of memory mappings |
| The referee's `outage` at full size, seed 1849828539 | 803b8b65 | **Fails, with 146,287 violations;** see below |

## The outage

It ran on seven cores that the suite was also using. The sites took 18 CPU-seconds for a million records, where a quiet machine takes under 4. The cut site saved only 70% of its load in time,
so its violations of `throughput`, `freshness`, `missing` and `final-lag` may all come of that. They were not traced. The backfill took 539 s, where the workload expects 180 and the promise is 1,200.
No answer was wrong among the 377 that were checked, of which 201 were finals. **It must run again on idle cores.**

## The suite

Two runs were starved, and were stopped before their ends. A third, of 07c27a9a, had the machine to itself.

| test that failed | cause |
| --- | --- |
| `ClusterTest`'s hand-over | It gave a hub's restart one window. The margin now goes by how long the cluster took to start |
| `ClusterTest`'s other test, one of `PsqlTest`, one of `KafkaSourceTest` | They ran out of time. All are unchanged |
| Another of `KafkaSourceTest` | The member ended with "Kafka has lost records" after its topic was made anew. It is unchanged, and among [the leads](../open-leads.md) |
| Two of `DerivedQueriesTest`, one of them in the third run | A returning site's windows were to arrive apart, but now came together. Both now thin the link, and assert that they do |
| `OuterSqlUnderFaultsTest`, seed 4 | A query reached back before a lost site's write-off, and rightly waited. The simulated operator did not see that window, and so never moved the write-off earlier. It now does, and no assertion has changed |
| `HubMembershipTest`, in the third run | [A late fix](../bugs/0.3.0/first-reader-of-dropped-window.md) broke it, and was taken out. The test is unchanged |

The changes to `DerivedQueriesTest` and `OuterSqlUnderFaultsTest` had no second reader. The third run took over 35 minutes, while the host withheld a third of the CPU. Only part of the suite ran again after it.

**Second reading of others' changes.** The three mended outside scripts are as strict, and so are the changes to `HubConnectionTest`, `BurnRateLoadTest`, `DerivedQueriesUnderFaultsTest` and `OpenApiChecks`.

## Not run

- 5,000 new seeds; `lab/check/all`; the recorded histories `storm`, `power`, `hubs` and `outage`.
- The referee's `squeeze`, `flood`, `deluge`, `crashes`, `sixty` and `steady` at full size.
- 60 light sites with six away for 30 minutes; 1,000 sites; 100,000 queries.
- `bin/test --quick` on eight idle cores; the README's commands with an empty Maven repository; the package outside the checkout.

**Size.** The product's Java has 193,000 lines, a quarter more than 0.3.0, where the limit is a tenth.
