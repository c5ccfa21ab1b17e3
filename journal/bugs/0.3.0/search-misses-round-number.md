# A search missed a whole number that was a double

Area: clients and tests.

**Found** by an independent test of the clients. `round(avg(bytes))` was 49929, and `search=49929` found no row.

**Cause.** `RowSelection` compared Java's text of the number, which was `49929.0`. Likewise `1.2E7`.

**Fix.** It compares the values as decimals. The search may have commas between thousands, as the console shows them.

**Test.** `RowSelectionTest`.
