# A replacement showed the finals of its twin, and was then withdrawn

Area: the hub.

**Found** by an independent test of the core (`twin-shows-final-of-lost-confirmation`). It gets round [the fix of a lost confirmation](lost-confirmation-changes-final.md).

**How it showed.** Another query already had the edit's new text. West confirmed the edit, could tell nobody, showed that query's finals as the edited one's, and lost its disk. East withdrew the edit, and the window got another final.

**Cause.** The hold kept windows from becoming final. Finals are stored by plan, so those that existed were shown at once.

**Fix.** A definition shows no stored final until this hub has once known a quorum to have its confirmation. Reads, streams, `answers.NAME` and outer SQL all go by `LiveQueryState.withholdsFinal`, as for inherited finals.

| option | why not |
| --- | --- |
| withhold whenever a window is contested | A hub that restarts while cut off would take back the finals of every edited query |
| withhold only if the plan has another query | That query may have been deleted |
| store which confirmations a quorum has | Older folders have no such notes |
| **store which ones it may lack** (`UNSTORED_CONFIRMATIONS`) | chosen |

**Cost.** Two small writes for each edit. A hub that hears of an edit only from the other hub replies 503 for the new definition's finals until it reaches a quorum.
Until format 11 is confirmed the note is only in memory, so a restart between the confirmation and the loss of the disk still shows such a final.

**Tests.** `ReplacementsTest.aConfirmationThatNoQuorumHasShowsNoFinalOfATwin` and `aHubThatStartsWithoutAnyOtherNodeStillShowsTheFinalsOfAReplacement`.
