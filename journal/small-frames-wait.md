# Two waits at a hub that cost a flood's answers their last seconds

**How they showed.** In logs of each frame and each late answer, [made for another cause](flood-delays-refreshes.md).

**Causes.** Frames that are being decoded share 2.4 MB. One large frame took all of that, and other sites' frames of ten bytes waited 4 s
for it. And a blurred answer was always held for 0.9 to 2 s, also when the one on show was 13.6 s stale already.

**Fix.** A frame of up to 32 kB does not wait for that room. A hold ends at 13.5 s however short it has been, unless the 15 s had been missed
before it began.

**Cost.** One small decoded frame more for each site. An answer that is shown at the last moment may be wide.

**Tests.** `DecodeQueueTest.aSmallFrameDoesNotWait…` and `HoldingTest.noAnswerIsHeldWhileTheOneBeforeIt…`.
