# `after` waited for the sites if a sheet was over 32 MB

Area: floods and overload.

**How it showed.** It was a known limit of [copying what a hub has missed](../../decisions/missed-frames.md). A reader who had seen a flood's listing at one hub was refused
at the other until the sites had sent the whole window again, which takes minutes.

**Cause.** A copy was one array at each end, and again in one write to the store. The limit kept that small, and kept a large copy from holding up all later ones.

**Fix.** The names are nine tenths of a copy, and no longer lie in one place. `OutgoingSheet` reads them from the board as it sends them. `IncomingSheet`
puts them into a table that can spill, and the board [stores them in pieces](frame-fills-heap.md). `SheetSender` lets the copies take turns.
A sheet is now left out only if its totals alone take more than an evaluation may, so that no reader can have seen them.

**Cost.** The bytes on the link are the same, and so is the protocol. Time was not measured. The link between the hubs must still carry the copy: at 20 Mbit/s,
15 s are about 35 MB after compression. While the hubs are apart, the reader waits for the sites as before.

**Tests.** `SheetCopierTest`, and `BoardTest.aCopyMayBeCutIntoPartsAnywhereAfterItsHeading`.
