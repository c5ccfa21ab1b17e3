# A board of more than a day stayed empty

Area: clients and tests.

"The last 7 days" and "The last 30 days" became "The last NaN days", and every panel said "That time has yet to come". So did a saved board with any whole number of days above one.

The hub had begun to write such durations in days, for a query's `keep`. It also writes a board's span, and the console read no unit above hours. No test chose a span beyond an hour.
The console now reads days, and `ConsoleBoardChecks` opens a board of 30. Found by [an independent test](../../runs/console-test.md).
