# An independent test of the console

Area: tests and the lab.

A tester who had not written the console used it in Chromium, from its manual: on the demo at 300 records a second a site, on one site with two hubs, and on 300 light sites.
All times are single runs on five cores that other work kept full.

| promise | seen |
| --- | --- |
| A board has one span and one set of filters, and can be pinned | Held up to 24 h. [Longer spans showed nothing](../bugs/0.4.0/board-of-days-stays-empty.md), which is mended |
| Its values are those of the records | Five pinned boards, filtered, zoomed out and for a customer: all totals and top lists, and 1,152 points of charts, equalled the sites' exports |
| Its link shows a colleague the same | Held at the other hub, for another token |
| It is as durable as a query | A hub was killed as it confirmed a board, and the other showed it. One more was saved meanwhile. Both hubs had both after losing both disks. The open page said "stale", and went on by itself |
| It belongs to its token, and can be kept in files | A reader's change was 403, and a customer's 404. The manual's file was applied, printed and opened |
| Opening it costs one round | Four questions within 13 ms. Those that take over 2.5 s are also sent with a short timeout, to see what has come |
| A site that is cut off, flooded or drained is marked | Cut off and flooded on the demo. Drained only in `ConsoleIncidentTest` |
| Two clicks lead from an alert to its lines | Held. The flooded site's lines came in 4 s over its squeezed link, while another site was cut off |
| A customer sees its own rows, and no fleet | Held, also for a shared query. But that had a cost of "0 B/min" and a button to remove it, which is mended |
| Charts reach back a month | 127 steps of hourly windows in 1.4 s. All but the last were of a time without records |
| A damaged link or board gets a message | Of 24 odd links, 17 got one, and the others opened a page. None caused a script error |
| Users' text stays text | Held for markup and quotes in records, filters and a title |
| Keyboard | Tab from a chart lost the focus, and a second Enter undid a panel's move. Both are mended |
| Phone | An alert's labels and description ran off the screen, which is mended |

## 300 sites

`bench --light --sites 300 --queries 3 --rate 50 --domains 500`. Light sites total every record under the time 0, so a scratch copy of the lab totalled each slice under its own time.

- The first screen took 2.1 to 3.4 s in six loads, with the three sites that were cut off first. So 2 s was not seen on these cores, and 10,000 queries were not tried.
- The board's totals came in 4 to 10 s. Its charts first showed in 8 to 12 s, and were exact in 16 to 20 s: 17,820 rows in 1.6 MB. Each later 15 s cost 95 kB.
- [One hub stopped](../bugs/0.3.0/hub-stops-while-ranking-sites.md), which is mended.

## Left as it is

- A board that is opened after a site was cut off lacks that site for its whole span, and is red throughout. With 300 sites that may be the usual sight.
- Three charts of 300 sites can show 15 sites in 12 colours. Each chart's own five differ.
- An alert's filters take the place of those of the board that its rule names. Keeping both could hide lines that the rule counts.
- A current ready-made board asks up to 24 questions a minute, so it is often stale for a token with a quota of 10. It says so.

## Changes to older checks

`git log -p beba6a27..` of the browser checks shows none that was weakened. Checks of drawn shapes became checks of the plotted values and painted pixels, and the linter moved from a test into `bin/test`.
`TroubleChecks` leaves one domain out of a count that must still equal the producer's receipts. Only another check writes that domain.
