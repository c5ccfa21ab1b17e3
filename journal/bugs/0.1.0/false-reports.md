# One site's false reports stopped hubs, and kept other sites out of windows

Area: security.

**How it showed.** A frame whose series had a slide of 0 stopped both hubs. A site that was the first to name a coming window, with another
shape, made the hub drop every other site's totals for it, so that it never became final. Extreme counts and caps overflowed in evaluation, and
totals for windows far ahead stayed for good. A review of every message that a site can send found these.

**Cause.** `Vetting` checked cells but not series, windows, times or shapes. The tests that change messages at random never got past a frame's checksum.

**Fix.** `Vetting` checks all of those, and a report's shape against the query's. If two shapes meet all the same, because the hub did not
know the view yet, the window starts over. Counts and caps saturate. A hub drops the totals of windows that begin over two hours ahead. It also drops
those of an ended one-time question whose span ends far ahead, which it used to keep until then.

**Cost.** A few comparisons for each report; not measured. A site whose clocks are hours ahead is asked again for those windows.

**Tests.** `FalseReportsTest`, in which one site changes its reports before it codes them.
