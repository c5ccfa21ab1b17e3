# Slow was taken for dead, and recovery added work

Area: floods and overload.

**Found by** a review of the code, which listed thirteen loops in which overload feeds itself, and by independent tests of overload and of sixty real sites.

**How it showed.** With hubs that ran for 0.25 s in every 2.25 s, a site 300 ms away took its free link for 4 kB/s (`far-site-starves-on-free-link`). Overloaded hubs logged their own turns as pauses, and stayed 503.
After a harsh run, sites took their links for up to 340 times what they carried. The other loops were read, not run.

| # | loop | now | test |
| ---: | --- | --- | --- |
| 1 | A long turn passed for a pause, and dropped links, copies and answers | [A computing hub is not paused](../../decisions/arrival-receipts.md). **It can still occur** after one turn of 45 s, a garbage collection of 5 s, or 5 s of waiting for a single worker | `LongTurnsKeepLinksTest`, `BusyHubHeartbeatTest`, seeds above 2,000,000 |
| 2, 3 | A frame that waited at the hub lowered the link's rate, and filled its window | [Receipts of arrival](../../decisions/arrival-receipts.md). The link between the hubs has none, so a starved hub can still lower that estimate. Relayed frames and copies have room whatever it is | `HubConnectionTest`, `StarvedHubsTest`, `LinkLoopTest` |
| | A small frame behind a large one was credited with both, in its own short time, so the rate rose without limit | The bytes ahead count from when they began to cross | `LinkCongestionControllerTest` |
| 4 | A slow copy of a final began again at part 0, and waited behind relayed frames | It goes on from the part that it lacks, if the heading and the stored parts are the same. Any reply is progress, the hub's own long turns do not count, and each timeout doubles the next. One piece may always be in flight beside the frames. A copy of a site's totals that has begun lasts as long as its session | `InterruptedCopiesTest`, `PeerHubTest` |
| 5 | Ten seconds without a reply ended all copying of archives | It asks again | `HistoryTest` |
| 6 | A hub that is left behind makes both decode a new chain | A busy hub keeps its link and its place, so only a real absence causes that. **It can still occur:** `RenewalQueue` admits 16 sites every 6 s however far behind the hubs are. Slower admission keeps sites missing for longer, and the choice needs a run of sixty sites | |
| 7 | A lagging relay made sites send twice | The relay may lag by up to 3 s more if the other hub says that frames wait there, and a hub that keeps frames gets only what is relayed. **It can still occur** while both hubs' turns take over 6 s. It costs bytes, and no longer lowers the rate | `LongTurnsKeepLinksTest` |
| 8 | A silent hub was blamed on the route | A busy hub is not silent, and a frame that has arrived is not stalled. **It can still occur** for a hub that is stopped for 4 to 9 s. The tunnel then stays for a minute or for good, which costs one hop within the site | `LongTurnsKeepLinksTest` |
| 9 | Late hubs make a site mark large windows as full | Not changed. **It can occur,** for a window whose backlog would take those hubs over a minute. That is the shedding which keeps cheap queries fresh | |
| 10 | A site forgot a sealed window between a slow hub's asks, and rank searches began again | Each eviction doubles that window's idle time, up to the usual 45 s. **It can still occur** if asks are further apart than that | `WindowLoadAdmissionTest` |
| 11 | Hubs outbid each other if a ballot took over 64 s | The wait doubles up to twice the time that the vote has taken | `SlowBallotsTest` covers the doubling. None has so slow a ballot |
| 12 | A starved DuckDB child is stopped by elapsed time | Not changed. **It can occur,** once a minute for each query. The child's CPU time alone would not bound a query that waits for its input | |
| 13 | A call that its client had given up still ran on the hub's thread | It is skipped | none, since the limit is 20 s of real time |

Three leads had the same root, and so had one find of a simulator test.

| lead | now | test |
| --- | --- | --- |
| A long tail made way for as long as a hub awaited replies, and hubs await them only while there is a backlog | After 10 s of that, each frame has a small top-up for it | `LongTurnsBacklogTest` |
| A leader with long turns gave each frame only 0.5 s, so its backlog grew | A frame gets as long as the rest of the last two turns took, up to 3 s | the same |
| A receipt waited behind 26 kB of orders on a thin link. The site took that way for slow and changed its lead, and the other hub sent its own 30 kB | What the site has heard meanwhile counts towards that way's rate. Nor does the relay lag while the lead's own receipts are overdue | `HubConnectionTest`, `QuestionsAheadOfBacklogTest` |
| A final whose claim was granted was thrown away if it waited 1.7 s to be stored | Only one that waits for its claim is | `FinalsAwaitingClaimsTest` |

`far-site-starves-on-free-link` now passes, once each way. The far site sent 745 kB a minute beside the near one's 758, and 708 beside 719 with one slow hub. In the first run its estimate stood at 250 kB/s, above which a rate in doubt does not rise.

**Cost.** About seven bytes for each frame, from hub to site. A busy hub's first answers after a long turn may be old, within the 15 s or with sites named as missing, where it used to be 503 until it had caught up.
A request that the other hub really has dropped is repeated after up to 80 s, or 160 s for archives, if no other reply has come meanwhile.
