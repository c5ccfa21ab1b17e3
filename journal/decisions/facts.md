# Facts: a site keeps what is unsent, not what was sent

Area: the link.

## The problem

A site must say, for each window, "these totals, and no other group has more than this beyond what you hold". The first
sketch kept two tables for each window at the site, the true totals and the totals sent, and sent cumulative cells.
Working through the 400-query mix on paper showed three faults in it:

- The per-domain view is wanted exactly for 10 s, 1 min and 5 min windows. Cumulative cells differ for each window, so
  the same 30,000 changes would cross three times, and sixty times for a sliding window.
- Two tables for each window, times a flood of two million keys.
- Every frame needs a pass over both to find what changed.

## What was built

The site keeps one table for each window, of what is **unsent** (`Withholding`). Increments from the cube are added to
it; a report takes rows out of it; the cap is the largest row that is left. The true totals are never needed.

- A window that wants everything and owes nothing needs no table at all: the increment goes out as it is, in one block
  that names all the windows that it belongs to. That is the whole of pane sharing (`Channel.handOutIncrements`).
- Blocks add, so a frame must be applied exactly once. Numbered frames in a chain give that, and the codec needs the
  same order anyway.
- A new chain (new leader, hub restart, long outage) starts each window over. The hub sets what it had aside as
  *inherited* lower bounds (`Tally`) and shows the greater of the two, so nothing is counted twice and no bound falls.
- Since starting over is always safe, a sealed window's table can be thrown away at any time. Backfill, a late ask and
  memory pressure are one code path: load the window from the cube and start it over.

## Things that nearly went wrong

- **A query's views at different positions.** Percentiles were first a view of their own. But an answer has one
  `through` for a site, and two views are reported at different moments. Histograms became part of the view.
- **Silence as a statement.** A report covers windows that it does not name ("nothing new there"), which is what keeps a
  healthy site from turning missing when a window begins. But once a hub has thrown a finished window's facts away,
  having no sheet no longer means having no records. Such a window keeps a marker (`Shelf.wasCleared`) for as long as
  any bookmark covers it.
- **`after` across hubs.** Two hubs can hold different lower bounds at the same position, one inherited from a chain
  that the other never saw. A revision therefore names the frames behind it. A hub that lacks them can still answer once
  it has the other's sheets, or its own rows are exact (`Revision.follows`).

## What it costs

A change of leader resends the open windows and their names once. Carrying the codec's state over to a new leader would
avoid that, and was not built: every node would have to code every frame.

## Following the other hub after missed frames

A revision named every chain that its sheets had ever learned from. So a hub that had restarted refused `after` until its
own answer was exact, which in a flood took 83 s (`lab/check/run deluge --seed 2`). A revision now leaves out the chains that
the present one has outdone. That was only one cause: a later run was still refused for 75 s. Where the other hub holds
totals that the sites have yet to send again, this one [copies them](missed-frames.md).
