# Tokens with a condition on records

Area: the hub.

**Problem.** Any token read every customer's records, so a portal had to build its own SQL and be trusted with all.

| where the condition goes | verdict |
| --- | --- |
| Appended to the user's text | A comment, an OR, or a subquery that renames a column undoes it |
| A `WITH requests AS (...)` around the user's text | Every query would go through the cutter, and `main.requests` still names the table |
| On the answer's rows | Totals, bounds and roll-ups would count the records of others |
| **Into the WHERE of each part, after the cut** | Chosen. A query reads records only through its parts, and a part has one WHERE, whose place the parser gives. The view differs, so nothing is shared with a wider query |

A route is closed to such a token unless it says otherwise, so a new route cannot leak by omission.

**Leaks that were found on the way.**

- The cursors of open answers counted up from a random start, so a customer could guess an operator's next one. Each is random now.
- A final's cursor is a digest that anybody can work out. A token with a condition must now be given that answer itself first.
- A token that is made anew with a narrower condition would have owned its forerunner's wider queries. The owner's name now includes a digest of the condition.
- With the limits on a second line of the token's file, a copy cut short after the first would have been an unlimited token. The file is one JSON object instead.
- A lookup often lists all customers. Such a token reads only those that it is given.

**Not built.** A quota of link bytes and questions for each owner. The cost of a condition and of the audit log was not measured.
