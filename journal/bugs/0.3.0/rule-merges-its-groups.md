# Keys were told by their names

Area: alerts.

**Found by** independent tests of alerts and of SQL under faults.

**How it showed.** A rule with `SELECT *` over a join sent one page for two statuses. So did `SELECT count(DISTINCT path) … GROUP BY status`, which should have been refused.
A count that was selected as `#2` showed an estimate without bounds. A group column with a subquery or a rank in it was no label of the scrape.

**Cause.** `KeyColumnClassifier` went by names. After a `*` it took only texts for keys, and it took `#2` for a key because that has no name.
The check for a hidden group column ran only where the hub did not group.

**Fix.** `ColumnLineage` traces each column through stars, places, aliases, joins, set operations and PIVOT. `HiddenGroupCheck` refuses a rule unless each term of its
GROUP BY is shown, or follows from one that is. A lookup's threshold follows from the column that it is joined by.

A second independent test found two gaps. A text that could not be traced still counted as a key, although it was made from a total, by UNPIVOT, COLUMNS or a lateral table. It gave a new page for each revision,
and an estimate without bounds. UNPIVOT is traced now, and the other two are no keys if they may read a total. And any column of a lookup was taken to decide its others, so `GROUP BY owner, tier` could hide `tier`. Only those that it is joined by do, and those without duplicates.
The first version forgot the latter, and also took the label from a plain column beside COLUMNS. A third test caught both.

**Cost.** A rule that release 0.2 took although it merged its groups goes on running, but is refused if it is put again.

**Tests.** `RuleTraitsTest.theseKeysTellTheRowsApart` and `theseRulesLeaveOutWhatTellsTheirRowsApart`.
