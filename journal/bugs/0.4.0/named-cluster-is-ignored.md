# A command with `--topology` acted on the cluster of `$SKYCUBE_URL`

Area: clients and tests.

**Found** by an independent test of a first day's work (`named-cluster-is-ignored`). `query apply --prune --topology staging.yaml` deleted production's queries, and `--hub west` asked east.

**Cause.** The variables were the options' default values, so `ClusterOptions` could not tell the two apart, and URLs always won.

**Fix.** `--topology` or `--hub` beats `SKYCUBE_URL`. If none of the variable's URLs is in the topology, `SKYCUBE_TOKEN` and `SKYCUBE_CA` are left out too, so one cluster's token never reaches another.
Without `SKYCUBE_URL` they apply as before. `--hub` beside `--url` is refused. `init` now takes `$SKYCUBE_TOPOLOGY`, as the manual said.

**Cost.** A script that gives `--topology` and reaches the hubs through a proxy in `SKYCUBE_URL` must give `--url`.

**Tests.** `CommandLineTest.aNamedTopologyBeatsTheVariablesOfAnotherCluster` and `aHubsNameIsRefusedBesideUrls`.
