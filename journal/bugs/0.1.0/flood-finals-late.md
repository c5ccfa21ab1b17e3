# A flood at every site left windows open for over seven minutes

Area: floods and overload.

**How it showed.** Ten sites of 50,000 records a second, 400 queries, and 2 million new keys a minute at each for two minutes, on
26 overloaded cores. No node died and no answer was wrong, but 292 answers were not final 420 s after the traffic had ended. With
two sites on six cores it was 64. The independent check found both. A hub used 2.5 cores while the machine had idle ones.

**Causes.** Each was a wait, or work that was done again and again.
- The hub's thread decoded a few frames side by side and waited for the slowest, up to a second. It evaluated nothing meanwhile,
  and decoded nothing while it evaluated.
- Every report that went into a tail had the window's answers evaluated again, although a tail changes none.
- Merges ran one at a time. After each, all that waited were evaluated again, only to find out which came next.
- A site refreshed a flooded view every second if a query asked for that, with a pass over a million groups each time. It made
  another pass for each reply by name.
- A site forgot a full window 3 s after its seal, although the hub asks for its tail only after 10 s, and then loaded it again.

**Fix.** `DecodeQueue` decodes in the background, and a turn applies what is ready. Tails are news only when they end. Up to six
merges run at once, one for each 250 MB of heap, the smallest first. A view that withholds over 200,000 groups is refreshed every
5 s, and says `time`. A sealed window is forgotten early only if another needs its room. `ms_to_final` now counts the merges.

**Cost.** A hub has more threads, up to 2.4 MB of frames decoded ahead, and up to six sorts on its disk.

**What remained.** Answers were still late while the cores were overloaded ([the causes](flood-delays-refreshes.md)). The threads of the links then waited for a core one to
three times as long as they ran. After the flood, the hubs' pace of 2 MB/s is what finals wait for.

**Runs.** One each, on a machine that others used too. The ten sites, on 25 cores: every window was final 340 s after the flood, and none of
the 64 finals that were checked was wrong. Freshness was 6.5 s at the median, 36 s at p99 and 66 s at worst, where it had been 36, 371 and 685 s.
Two sites on six cores: every window was final after 181 s, and answers were up to 19 s stale. Both hubs of 272 MB were killed twice each in the middle
of a merge of 3.6 million rows with ORDER BY, and then gave the right finals.

**Tests.** `DecodeQueueTest`; in `AssemblerTest`, `aReportThatOnlyLengthensATail…` and `twoPlansOfOneBoard…`;
`CadenceTest.aViewWhoseRefreshesTakeLong…` ([which now goes by time](refresh-ignored.md)); `FeedTest.aLargeWindowWhoseTail…`; `HubMemoryTest.theTimeToFinalCountsAMerge…`.
