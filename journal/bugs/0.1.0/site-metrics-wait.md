# A site's metrics waited for its busiest threads

Area: floods and overload.

**How it showed.** On busy cores a site node's `/metrics` took 1 to 2.1 s, where 1 s is promised. The check of recorded histories
found it in most runs with restarts.

**Cause.** A scrape waited for the cube's turn to read its memory, and then up to 2 s for the link loop to read five numbers.

**Fix.** The uplink publishes its figures at each poll. The cube's memory is read only if its turn is free, and is otherwise given as
it was last seen. A node that gets no CPU at all can still be slow.

**Cost.** Those figures can be a turn old. Not measured.

**Test.** `BusyCubeTest.itsFiguresDoNotWaitForALongEvent`.
