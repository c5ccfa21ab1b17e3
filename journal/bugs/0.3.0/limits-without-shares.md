# Five limits had no share for each token

Area: clients and tests.

**Found by** an independent test of the guards, and by reading the other limits.

| one token could take all of | fix | cost | test |
| --- | --- | --- | --- |
| the memory and disk of cursors | a pin and its files count against whoever asked first | one token has three quarters of the memory | `AnswerPagesTest.aTokenThatTakesAllTheCursorsThatItCanLeavesMemoryAndDiskForAnother` |
| a site's processes for expressions | `ExpressionOwners` finds the owner in the catalog, where questions now have one too | one token has three of the four | `DuckDbExpressionEvaluatorTest.aTokenThatHasItsShareOfTheProcessesLeavesOneForAnother` |
| a hub's transfers of lookups | they use `SharedCapacity` | a third transfer's heap | `ScopedTokenTest` |
| the patterns of all conditions, and the catalog's room | each limit is now one token's share | several tokens can have a third more | `CatalogBoundsTest.aTokenThatHasFilledTheCatalogLeavesRoomForAnother` and the next |

**Cause.** Each was one count for all tokens. All now follow [the one rule](../../decisions/token-shares.md).

**What lost.** A share of the three quarters that large answers may take left too little for an answer that fills half the room, once its token held a few small cursors. `PinnedAnswerWriterTest` showed that.
An owner in each view would have changed what sites store, and kept equal views apart.
