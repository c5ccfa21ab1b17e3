# An outdated file undid a change of region

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** A retirement was planned in a copy of the file from before the site had moved. `apply site` moved it back. Restarting a hub with that copy did the same.

**Cause.** A return to a replaced region counted as meant whenever the last file had the present one.

**Fix.** It counts as meant only if the file asks for no new value beside it. Otherwise the command is 409, and a restart takes the new value alone. Refusing every return would have broken the documented way back.

**Test.** `TopologyFileEditsTest.aRetirementThatIsPlannedInAnOlderFileDoesNotUndoAChangeOfRegion`.
