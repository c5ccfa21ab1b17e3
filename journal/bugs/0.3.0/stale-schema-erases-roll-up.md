# An outdated file erased a dimension from the roll-up

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** A dimension was added with `rollup: false` and later marked `true`. `apply schema` with the first file exited with 0, and every site erased the dimension's history.

**Cause.** The marks of added dimensions went by the file alone.

| option | verdict |
| --- | --- |
| Keep the marks in the fleet's history, and refuse a replaced `false` | Clusters of 0.2.0 have no such history, the history forgets after 64 values, and a second erasure could never be asked for |
| **Erase only what `--erase` names too** | Chosen. No file alone erases an added dimension |

**Cost.** A script that erases an added dimension must add the flag, or `?erase=` in the API.

`skycube schema` also printed no `rollup: false`. In a cluster of 0.1, which keeps every unmarked dimension, a file made from its output would have kept such a dimension again. It now prints the mark there.

**Test.** `RollUpDimensionFlagsTest.aMarkErasesAnAddedDimensionOnlyIfTheOperatorNamesItToo`.
