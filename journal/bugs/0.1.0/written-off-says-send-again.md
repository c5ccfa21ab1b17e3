# A written-off site gave contrary advice

Area: the hub.

**How it showed.** Its 503 told a producer to send the records to another site, and then that they might be saved and should be sent again. The independent check of the operators' tools saw it.

**Cause.** Every refusal of the log got the same ending.

**Fix.** This refusal is a kind of its own, and says that the batch is not saved. It is still a 503, so producers keep their records.

**Cost.** None.

**Test.** `SiteAnswersTest`, where it checks that refusal.
