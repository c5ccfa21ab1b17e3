# A console that does not mislead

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
