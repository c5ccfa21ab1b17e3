# A lookup's row that looked empty had a null key

Area: SQL.

**Found** by an independent test of lookups. The line `"", ` was read as a null and a space, while `, ` was skipped. One null key leaves every `NOT IN` over the lookup without a row.

**Fix.** The upload is refused, with the line's number. Skipping the row was the other choice, but stored uploads are read again from their text, so that would have changed the answers of standing queries.
A header with an empty name, as a comma at each line's end makes it, now gets a message that names the column.

**Cost.** A row whose only value is a quoted space, beside an empty field, is refused too.

**Test.** `LookupTableTest.aBadFileIsRefusedWithItsCause`.
