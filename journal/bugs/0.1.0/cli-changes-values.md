# The command line changed exact values

Area: clients and tests.

**How it showed.** A table showed the final value 123456789 as 123457000. In an export, a column named `window_start` overwrote
the window's own. The independent check of the clients found both. By reading, the console rounded as the table did.

**Cause and fix.** Both rounded to a fixed number of digits; they now round only the fraction. The export is refused, with exit
code 1 and advice. That costs nothing else.

**Tests.** `AnswerTextTest`, and `CommandChecks.anExportIsRefusedIfAColumnWouldOverwriteTheWindowsStart`. The console's rounding has none.
