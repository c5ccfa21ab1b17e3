# Small frames, acknowledgements and answers waited at a busy hub

Area: floods and overload.

**How it showed.** In logs of each frame and each late answer, [made for another cause](flood-delays-refreshes.md), and with ten flooded light sites
whose hubs had a sixth of a core for each thread.

**Causes.**
- A hub took one frame of each site in two or three turns. With turns of half a second, eleven frames of a site queued, most of some 20 bytes, for 9 s.
- Frames that are being decoded share 2.4 MB. One large frame took all of that, and other sites' frames of ten bytes waited 4 s for it.
- A frame's wait at the hub was counted from the last byte on its connection, not from its own arrival. The site takes the rest for its link's
  slowness. Some sites took theirs for 30 kB/s; we did not measure how much of that this explains.
- A blurred answer was always held for 0.9 to 2 s, also when the one on show was 13.6 s stale already.

**Fix.** `FrameInbox` decodes and hands over up to 32 waiting frames together, of 64 kB in all, and such a batch does not wait for room. Each message
keeps its own time of arrival. A hold ends at 13.5 s however short it has been, unless the 15 s had been missed before it began.

**Cost.** One small decoded batch more for each site. A damaged frame takes the others of its batch with it; the chain starts over either way.
An answer that is shown at the last moment may be wide.

**Tests.** `SiteLineTest.theSmallFramesThatCame…`, `DecodeQueueTest.aSmallFrameDoesNotWait…`, `LinkLoopTest.aMessageThatWaitsForTheLoop…` and
`HoldingTest.noAnswerIsHeldWhileTheOneBeforeIt…`.
