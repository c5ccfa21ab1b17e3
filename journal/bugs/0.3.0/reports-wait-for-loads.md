# A new leader's reports waited for a flood's windows to load

Area: clients and tests.

**Found by** running [the known issue](../0.2.0/new-leader-in-flood.md) at the full rate, on ten cores that were never all busy.

**How it showed.** One site at 200,000 records a second under 400 queries, with 2 million new keys a minute, lost its leader once a minute. Answers were up to 34 s stale.
Earlier runs had shorter floods, and so blamed a lack of cores.

**Cause.** A view was reported only once all its open windows had loaded. Windows of five minutes had up to 10 million groups each, and together they took 26 s.
Lighter windows waited behind them. A window that had just ended did not even begin to load while three others of its view were loading.

**Fix.** If a report has waited 1.5 s for a large load, the cube reads the same chunks for their caps and totals alone, which builds no table.
The window is reported with those bounds and no groups. Its groups follow when the load ends, in the same chain. If the load fails, the view starts over.

| option | verdict |
| --- | --- |
| Load the lighter windows first | The flood's own windows have the same promise |
| Followers keep the windows ready | It would triple a flood's CPU and spill |
| Defer the small groups of each chunk, as [a slow round](merging-holds-up-reports.md) does | Decoding the chunks into tables was a third of the loads' profile, which is still too long |
| **Bounds first** | Chosen, and the only one that was built |

**Cost.** Such an answer has wide bounds until the load ends, where it used to be narrow and late. That was up to 23 s after the new leader began. Each chunk is read once more.

**Tests.** `SlowLoadTest`, `EncodedTotalsTest`, and `BusyCubeTest.aLargeLoadOffersBoundsOnWhatItWillBringAndOnNothingLater`.
We also ran 100 seeds on a build in which every load took up to 8 s. No bound was false and no final wrong. One seed had a wide answer, and in one [a polling client waited too long](poller-waits-in-next-hold.md).
On real processes the stalest answer was then 13.5 s old, which is the hub's longest hold. [All runs](../../runs/time-limit-runs.md).

## With a held seal

The same run with a held seal was 28 s stale, half a minute after the change of leader. Its loads took longer, and when one ended, the uplink merged all that had come meanwhile in one turn.
Two such turns took over 10 s each. That build also had [a slower spill](damaged-spill-changes-final.md#a-check-of-every-read-was-built-and-undone).
Those increments are now deferred like any others. Test: `SlowLoadTest.aFloodThatCameDuringTheLoadIsMergedOnlyWhenThereIsNothingToSend`.

## What remains

**The window that has just ended can still be late on busy cores.** With three flooded sites, and a second cluster on the same ten cores, it was covered after 15.7 s.
Its load began 2 s after those of other views, because three of its view's open windows had no bounds yet. Other views' bounds left about 4 s after their loads began.

We tried letting it wait for no open window, and only 0.4 s for its own load. The same seed was then 20.5 s stale, but a test suite had taken the rest of the cores, and the run was not traced.
So that shows nothing either way, and the change was not kept. Two guesses are untested:

- Bounds are read only after the slices that lack panes have been totalled again.
- A hub that has seen the site out of reach holds a wide answer until the 15 s are over (`OpenAnswer.isInArrears`). Some of the late answers came at 15.3 s.

**Reading the bounds takes longer as a window grows.** Flooded windows of more than five minutes were not run.
