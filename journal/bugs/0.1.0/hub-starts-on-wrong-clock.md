# A hub that started on a wrong clock dated queries by it

Area: expiry and clocks.

**How it showed.** A hub was restarted a year ahead while it was cut off. A final of 27 s ago was 410. A PUT got 503, and when
it was repeated after the cut, 200 with a `from` 365 days ahead. The independent check of the open leads found it. By reading,
it also saw that a region which was edited at such a hub would take effect in a year, and block all later edits.

**Cause.** A hub that had heard no site had only its own clock, and trusted it.

**Fix.** The hubs tell each other their time. One that has heard no site goes by the other if that has. If neither has, a query
begins at the earlier of their clocks, unless the stored seal shows that one to be behind. A hub that hears nobody stores no
new query and replies 503; it could not have confirmed one anyway. A change of region waits until a site has spoken or both
clocks agree. [Expiry goes by the seals](two-clocks-delete-finals.md).

**Cost.** A new message between the hubs, 14 bytes every 10 s, in version 15 of the link protocol. In a new cluster without
sites, a hub whose clock is behind makes queries begin early, which costs backfill.

**Tests.** In `WrongClocksTest`: `aHubThatStartsAloneOnAWrongClockKeepsItsFinalsAndDatesNoQuery`, the two on hubs that hear only
each other, and `aRegionThatIsEditedAtAHubOnAWrongClockWaitsForASiteToTellTheTime`.

**Found since.** An emptied hub whose clock was behind the other's, with no site heard by either, said 404 "not begun" of a
window that was final there. It now says 503 until the window lies ahead of both clocks. The independent attempt to break the
fix found it: `anEmptiedHubWhoseClockIsBehindTheOthersDoesNotSayThatAFinalWindowHasNotBegun`.

**Tried first.** Only the 503 at a hub that is alone. With the other hub in reach and no site running, `from` was still wrong.
