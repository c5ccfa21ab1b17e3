# The console lost saves, and showed other lines or totals under an alert's name

Area: clients and tests.

**Found** by an independent test in a real browser.

| how it showed | fix |
| --- | --- |
| A save in a second tab undid the first tab's, and revived a removed board | A save reads the stored board first, and asks if that is not what was opened |
| A save behind a slow change was dropped once the board was left, and a failure was unseen | The queue works on the state of the board that was opened, and goes on. The page says "Saving…" and "Saved", a later failure is a dialogue, and the tab warns before it closes |
| "Log lines" replaced the board's own panels of lines, and a save from an alert stored its filters | Saved panels stay. A save from an alert keeps the board's time and filters, and leaves out the alert's lines |
| "Lines that it counts" were the newest of the board's whole span | They are those of the alert's window |
| A board that was opened at once showed totals of 0, final, for a span before the alert | Its first questions reach to the moment of the click, and wait for that seal |
| `status BETWEEN 500 AND 599` filtered the whole board | Terms are split around BETWEEN and CASE, and a term with OR is judged as a whole |

A double click no longer removes two panels, and a board's name is checked in its field.

**What remains.** Two saves within one round trip can still undo each other. Closing that needs a conditional `PUT`, which the API lacks.

**Tests.** `ConsoleSavingTest`.
