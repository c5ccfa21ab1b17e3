# An added column changed a query at its lookup's next upload

Area: alerts.

**Found by** an independent test of the operator's tools, in `added-column-changes-query`.

**How it showed.** Two queries counted requests by a lookup's `plan`. After a dimension `plan` was added and the lookup uploaded again, their finals had no rows.

**Cause.** The text was cut again under the grown schema, in which DuckDB took the name for the records' column.

**Fix.** A text that a query has already is cut under the oldest schema that compiles its stored parts alike (`OriginalSchema`). That needs nothing new in the catalog, so it holds for the queries of earlier releases too.
It covers renewals, `?replace=true` with the same text, and a customer's repeated request.

**Cost.** Each part is compiled once more for each change of the schema.

**Tests.** `LookupRenewalTest.itsNamesDoNotComeToMeanAColumnThatWasAddedSince`.
