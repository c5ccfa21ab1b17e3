# A longer retention, set during an upgrade, made deleted finals again

Area: the hub.

**How it showed.** Hubs were upgraded from 1aec90c with a longer `retention.finals` in the same restart. A final that had expired was made again, without a site that had
since been written off. The independent check of the operators' tools suspected it, and the simulator showed it.

**Cause.** That release kept no note of [how far it had deleted](longer-finals-change-final.md). The new one wrote its first only after the longer retention was in force.

**Fix.** A hub whose folder has finals and no such note works it out at its start: the stored retention, back from when it last heard a site. So that a wrong clock expires
nothing, the note stops before the first hour that is whole on the disk, and before any window that is owed.

**Cost.** None that we know of. No format changed.

**Test.** `KeptFinalsTest.aRetentionThatIsMadeLongerDuringAnUpgradeDoesNotMakeADeletedFinalAgain`.
