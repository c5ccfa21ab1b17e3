# A console that does not mislead

Area: the hub.

**No chart library.** The plan was uPlot. But a line chart joins its points, and a line from one window to the next
claims values that nobody measured, and runs straight across a window whose site was missing. Once each window was to be
a step with its own band, the library would have drawn only the axes. `chart.js` is about 70 lines of SVG, and a test can
count its bands and steps.

**No view library.** Domains and paths come from strangers. All of the page is built through one function that makes only
text nodes, and the content policy demands Trusted Types, so assigning markup anywhere throws.

**Found only by looking at it**, in `skycube demo` with a site flooded:

- The error-rate query has no ORDER BY, so its rows come by name. The flood's keys pushed the charted domains off the first
  page, and the chart showed two empty windows with no reason given. It now says why, and such a table is sorted by its
  first value so that the charted rows are in sight. The console still sees only the first 1,000 rows of each window.
- The note above the rollups said that *most* records fall under the first one. Rollups list only some parents, so that
  can be false. It now says that this is the largest of those shown.
- Tiles with a backlog wrapped to four lines. With three fixed lines, 60 sites take 620 pixels on a screen 1,440 wide.

## 300 sites and 10,000 queries

No real hub of that size was at hand, so a throwaway mock served the replies: 40 sites missing, 20 with silent producers,
1,000 alerts, and a revision of 1,000 rows each second. What the picture showed:

- An answer named every missing site, and had a badge for each site with silent producers, which pushed its rows down.
  Each kind now has one badge with six names.
- A site could not be found among 300 tiles, nor the costliest query among 10,000. There is now a filter and an order.
- A site with silent producers read "ok", a refused one "missing", and the hub's warnings were nowhere.

The table has the milliseconds of Chromium's main thread for each second, over 15 s, on a busy machine.

| tiles | with 1,000 rows | with 100 rows |
| --- | ---: | ---: |
| all 300 redrawn each second, as before | 330, 321, 334 | 149 |
| the same with `content-visibility: auto`, which was meant to spare the layout | 529, 562, 545 | |
| **only the worst 60** | 305, 286 | 103 |

What remains is mostly the table of rows, whatever the fleet's size. A key in either filter took about 10 ms. The list of
queries has 5 MB, and is fetched every 35 s.

## The details in release 0.4

**A query's page.**

- Click a window of a query's chart for its rows, and a row to chart it. Tab, the arrow keys and Enter work too.
- A chart reaches back 31 days from the stored answers, which costs the links nothing. A step is then the mean, highest or lowest of its windows.
- A link shows the chart that its sender saw, until you click **Follow the newest window**.
- **Look into its records** breaks them down by any dimension, and shows each question's SQL and cost.
- **Try it once** asks from the lower limit that WHERE sets on `ts`, or about the last minute if the SQL has no condition on time.
