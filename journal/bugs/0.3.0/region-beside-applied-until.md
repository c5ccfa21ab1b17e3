# A hub's restart does not go back to a region beside an applied `until`

Area: clients and tests.

**Found** by reading, in an independent test of the fleet. It is no bug.

A hub's file gains a former region, and an `until` that `apply site` has put in force already. The hub takes the file for an old copy, leaves the region, and says so.

The obvious mend counts a value as an edit only if the fleet lacks it. But an old copy with a new `until` gives the second hub of a rolling restart just the same view, since the first has applied that `until`.
It would then undo the change of region. So the refusal stays. `apply site` compares with the fleet, and goes back at once.

**Test.** `TopologyFileEditsTest.anOlderFileWhoseRetirementHoldsAlreadyUndoesNoChangeOfRegionAtTheSecondHub`.
