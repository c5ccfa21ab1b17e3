# `apply --replace` could delete a query and add none

Area: clients and tests.

**How it showed.** The catalog had no room for an edited file's definition. The old query and its answers were deleted, and then the new one
was refused with 422. The independent check of the operator's tools showed it, with costly conditions.

**Cause.** The check before any change asked only whether a definition is valid.

**Fix.** `/v1/explain` also says if the catalog would refuse the definition, and the command asks just before it deletes.

**Cost.** The new definition must fit beside the old one. If it fits only in its place, delete the old one first. Somebody else can still take
the last room between the two requests. The command then says that the old query is deleted, and adds the query when it is run again with room.

**Test.** `CommandChecks.aQueryIsNotReplacedByOneThatTheCatalogHasNoRoomFor`.
