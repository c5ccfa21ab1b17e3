# A stale answer named no site as missing

Area: the hub.

**How it showed.** For 8 s after a hub's restart on busy cores, top lists lacked a site's batches of up to 24 s before, and did
not name it in `missing`. The check of recorded histories found it.

**Cause.** A site was named for its silence, and the age of an answer was only guessed. The guess was too young in four ways. A
restart made every site count as just returned, which let `Holding` keep an old answer for 11.5 s more. A frame's time on the
way was taken to be that of the chain's quickest frame, however slow. A cut passed for current although the cube was behind the log.
And a series that had to load first was dated by a later cut than its own.

**Fix.** The age is now proved. A hub tells each peer its elapsed time, and frames are dated in that time, never too late
(`PeerElapsedTime`). A frame also says when the log was last at its cut's position (`PositionTimes`). At the moment at which an
answer is given, `Freshness` names each site whose part may lack a batch that is 15 s old. That replaces the special rule for a
hub that was away. No wall clock has a part in it. The same dates tell a hub that a slow frame's clock is no evidence against its own, so on
starved links it no longer says that a window "has not begun here".

**Left as it was.** A window that a site had sealed before it came back from an outage is its backlog. That is under no limit of 15 s, so the
site is not named there while it is in reach. Its entry is not `complete`.

**Cost.** Version 16 of the link protocol: some 5 bytes a frame, and a reading every 5 s to each peer. A site on a starved link
is now named in the answers that it is late in. Speed was not measured.

**Tests.** `StaleAnswersTest`, `PeerElapsedTimeTest`.
