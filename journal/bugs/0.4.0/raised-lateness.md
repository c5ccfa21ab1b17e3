# A raised lateness counted twice, and paged for good

Area: ingest and the site's log.

**Found** by an independent test that followed the manual: `lateness-counts-twice` and `raised-lateness-pages-for-good`.

## Finals waited twice

With a lateness of 60 s and a producer 50 s behind, a window was final 116 s after its end. The seal stood a whole lateness behind each producer's progress, which suits a backlog and not a steady lag.

**Fix.** A lag that has stayed within the lateness for 15 s without shrinking is the producer's usual one, and holds nothing. Dropping the lateness from the hold altogether would have made the out-of-order records of a backlog late.

**Tests.** `SealPolicyTest.aSteadyLag…` and `aBacklogWithinTheLateness…`.

## Two supplied alerts fired

`SkycubeSealBehind` compared with a fixed 120 s, and the hubs took the lateness from the file that they had started with.

**Fix.** The rule subtracts the site's lateness. From format 11 on, each site tells the hubs its own value, which decides when it owes a window and when its seal hints at slow clocks.

**Cost.** A few bytes for each session, and each minute for a raised lateness.

**Tests.** `RaisedLatenessTest`, and a case in `alerts.test.yaml`.
