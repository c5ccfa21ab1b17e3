# Answers were late when a leader died just after a flooded window

Area: floods and overload.

**How it showed.** Two flooded sites under 400 queries on four cores, and a leader killed 3 s after a minute's end: 25 s stale, small queries too. Every late batch was in a window that had ended between the two chains.

**Causes.** We logged each frame, ask and load of the new leader. The guess, that small loads wait behind large ones, was the lesser part.

| seconds after the window's end | |
| --- | --- |
| 5.4 | The chain begins. It follows only the open windows, so the hubs must ask for the one that has ended. |
| 7.8 | They ask for 219 windows. The small ones load by second 9 or 10, behind the floods. |
| 10 to 14 | Those are top-ups, the last thing in a frame. The flooded open windows' first reports go before them, and then a whole round of refreshes. |
| 13.3 | The hubs ask for 217 of them again. |

**Fixes.**

- A `FirstReport` is a loaded series or such a seal. The cheap ones begin each frame, and the others go by size. Refreshes keep every other frame: without that, endless asks could hold up a round for good.
- `Loads` gives up a load at 1 MB, and begins it again in a lane for large ones.
- Each slice of a flood is decoded once for all windows (`DecodedChunks`), and the cube's threads fill the outbox. The uplink's thread had spent 3 s in one turn taking loads in.

Tests: `FirstReportTest`, `BusyCubeTest.aSmallWindowIsLoadedBefore…`. Each failed without its fix.

## Runs

Two sites of 50,000 records a second, flooded from second 5. A leader is killed at 63, and a hub at 85. One run each on a busy machine, so times are rough.

| | cores | stalest answer | late | all final after the flood |
| --- | --- | ---: | --- | ---: |
| before | 5 | 16.0 s | small queries too | 94 s |
| cold groups, first reports and lanes | 5 | 16.1 s | queries over the flood's keys | 22 s |
| and shared slices | 32, shared | 13.5 s | none | 10 s |

At the full rate, [reports still waited for the largest loads](../0.3.0/reports-wait-for-loads.md).

**What remains.** A follower has never run the uplink's code, so a new leader's first frames take 1 to 2 s each on a starved core.
