# A customer with one site got an inexact answer after an exact one, in spite of `after`

Area: the hub.

**Found** by an independent test of the core (`hidden-sites-defeat-after`).

**How it showed.** East gave an exact answer of a shared query with HAVING. With `after`, west gave one with the same coverage that was not exact.

**Cause.** The hub accepted any answer that was exact as a whole, or further at any site. That reader's `exact` and coverage depend only on its own sites.

**Fix.** The filter marks such a reader's `after` before the hub sees it, and the hub then judges by the sites that it names. Clients' revisions are unchanged.
Checking the filtered answer afterwards was the other option. A revision's text leaves out frames that no longer matter, so that check would refuse good answers, and fetch nothing.

**Cost.** Such a reader gets 503 until the hub has the frames that it has seen.

**Test.** `SharedQueriesTest.aReaderOfOneSiteIsNotGivenAnInexactAnswerAfterAnExactOneAtTheOtherHub`.
