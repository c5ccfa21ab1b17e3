# `query watch` skipped finals when it changed hub

Area: clients and tests.

**How it showed.** A hub was paused while a query with `since` was filled in, and 51 of 365 finals were never printed. So was the
first final of a watch that lost its hub before the query's first window. The independent check of the clients found both.

**Cause.** The watch resumed from the oldest open window that it had *shown*. A hub opens old windows a few at a time, so there
can be older ones that it has not shown. The recipe in the API's document had the same hole.

**Fix.** A stream's header `Skycube-Unfinished-From` gives the oldest window that is not final. The watch keeps that of its first
stream, and resumes from the first window since then whose final it has not printed.

**Cost.** One more request at each change of hub. A few finals from before the watch began may then be printed too.

**Tests.** `QueryWatchTest`, and `CommandChecks.aStreamSaysFromWhereItsWindowsAreNotFinal`.
