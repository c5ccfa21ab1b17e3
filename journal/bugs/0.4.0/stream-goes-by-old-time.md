# A stream went by the time of its request after an edit

Area: the hub.

Found by a review of the code. A stream of a query over answers got the first window of a new definition up to 5 s late.

**Cause.** The stream kept the time of its request, and began to follow each later definition with that.

**Fix.** It takes the time of the hub's last turn if that is later. That costs nothing.

**Test.** `DerivedQueriesTest.aStreamThatOutlivesADefinitionGetsTheNextOnesFirstWindowAtOnce`.
