# Seams for the hub's rebuild

Area: the hub.

**Problem.** The hub is to be rebuilt for 300 sites, and to park the windows that wait for an absent site. A review of release 0.3.0 found two reasons why that was unsafe.

1. The data path had no boundary. Answers read the ledger's live totals and the sites' receivers. "Sync before show" held only because of the order of calls, and comments alone said which thread may do what.
2. Nobody owned a window's life. Five classes decided whether an answer was held, several kept their own copy of the fleet, and four removed windows from a plan. `FinalPublisher.mayBeFinal` changed a window's state on worker threads.

No behaviour was to change.

## Reading the totals

`SyncedWindows` is the only way to read totals, and each of its reads first waits for the last `Commit`. The order of calls can now cost time, but not safety. After a failed sync every read throws.

| option | why not |
| --- | --- |
| Copy a window for each evaluation | A flood's window has millions of groups. |
| Tables that copy on write | It rewrites the ledger's hottest loops, which are about to be replaced. |
| Throw if a commit is not yet synced | Every caller would again have to know the order. |
| **A snapshot that copies nothing, and throws once the totals have changed** | Chosen. `BoundsMerger` already takes what a background evaluation needs. |

One gap is left. A `SiteContribution` still points to the site's live `SiteTotals`. Only orders and asks read those after the snapshot is gone, and no answer does. No type enforces that.

The log histories are in `hub.history`. Their changes go into the commit of the frames that moved them.

**To sync on another thread,** call `WindowStore.apply`, and hand `Commit.sync` to that thread. Evaluations that have gathered go on meanwhile, and so does decoding. Gathering waits, so gather before applying.
Three things still rely on `FrameIntake` syncing at once, and must then wait for the commit: acknowledgements, the positions that are told to the other hub, and a `SiteStanding`'s progress.

## Threads

`HubThread.check` guards the ledger's changes, a window's state, the queue of due plans, the sites' numbers and the hub's entry points. A worker's task fails it even on the hub's own thread, so the simulator sees a violation too.

*Wrong guess:* the first thread to take a turn owned the hub. But a test under a timeout, the simulated SQL client and the ageing of a cluster all pass a hub between threads, and five test classes failed. Now only a real process pins its hub to one thread.

## A window's life

Each turn builds one immutable `HubKnowledge`, with a `SiteStanding` for each site. `ShowPolicy` is a pure function of that and of the window. It returns a `Hold`, which names one of 18 reasons and one of five ends.
Only `PendingAnswer` changes a window's `WindowState`, and no open answer reaches a reader without passing the policy there.

- **The policy answers two questions, and not one.** Whether an answer may be final is asked before an evaluation, because the final is encoded in the background. Whether an open one may be shown is asked after it. One verdict would have been stale for either.
- **Holds that end with new knowledge are polled.** Waking on each change of the knowledge would be cheaper while thousands of windows are held. But a condition that the comparison forgot would stall them, and a poll cannot forget one. A round polls about 1,000 windows.
- **Three classes still hand a window back,** with `touch`: `FinalPublisher` after a claim, `LargeFinals` when a tail has come, and `LargeFinalBuilder` when a merge ends. Polling those would add work at each window's end.
- **Any waiting state may follow any other.** I wanted "a final is made only from *claiming*". That is false: a reader can have a window evaluated again while its claim is under way, and the earlier offer is still stored.
- **Merged:** the catch-up gate's state, the publisher's times, and the copies of the fleet and of its alternatives. **Not merged:** `Readiness`, `CatchUpTracker`, `AbsenceDetector` and `HubDiskLossTimes`. They decide whether the hub serves, or store what must outlast a restart, and share no state with the others.

`hub.answers` is now nine packages without a cycle. `LegacyTotalsMapping` could not move to `hub.migration`, since the ledger rewrites totals by it. The ledger keeps its general half as `TotalsMapping`.

## How parking should use the seams

1. **When.** `WindowState.STALLED` is a window that has ended and waits only for absent sites or silent producers. Its `Hold` names them, and reaches `PendingAnswer.onJudged`. Park it in `AnswerScheduler.visit`,
   once its schedule is current, nobody watches it, and no ask to a site in reach is open. A top list is still refined after it stalls.
2. **Out of every loop.** Add the last state `PARKED`, and leave by `PendingAnswer.end`. All loops go through `SharedPlan.pendingAnswers`, so none sees the window again. Keep a range of windows for each plan and set of sites.
3. **A parked window must count as unopened, and not as final.** Extend `LiveQueryState.hasUnopened` and `oldestUnfinished`. Those tell the ledger to keep its totals, the sites to keep their records, and a restart where to begin.
   `SharedPlan.needsPane`, `Subscription.showPresent`, `WindowExpiry` and `OverdueWindowCounter` look only at the pending answers, and need the ranges too.
4. **Waking.** A read already opens a window that is neither pending nor final. `SiteChangeDetector` tells of a return and of a producer that speaks again. Then open the range newest first, as `LiveQueryState.openWindows` opens old windows.
   `MAX_OPEN` and `isInArrears` in `roomForOld` can then go. A change of the fleet and the other hub's return must wake ranges too, since a write-off or a copy also ends the wait.
5. **Traps.** A site with a silent producer goes on reporting, and its news reaches every later window; that must not wake a range. A window of panes with a gap is not judged at all (`PANES_MISSING`).
   The ledger keeps an entry of its index on the heap for each window, and tidying goes through those.

## How it was checked

The simulator's digest covers every message and every answer, with their times. It was equal before and after for all 225 runs, which mixed plain seeds, operators, slips, leases and panes.

In 60 of those runs, 11 of the 18 reasons came up, `SITES_ABSENT` and `PRODUCERS_SILENT` among them. With a window's state changed on a worker again, the first two seeds failed at once.

**Cost.** The busier hub's cores under `bench --light --sites 10 --queries 1000 --rate 20000 --seconds 60 --hub-heap-mb 2048`, on four cores of a busy machine. No run had a violation.

| seed | 0.3.0 | with the seams |
| --: | --: | --: |
| 1 | 0.32 | 0.34 |
| 2 | 0.33 | 0.34 |
| 3 | 0.29 | 0.30 |

The aim was no rise, and this is about 4% in the mean. It is only one or two units of the last digit, but has the same sign each time. I did not profile it.
The first suspect is that every turn builds all sites' standings, even one with nothing to evaluate. Building them only when they are first needed would spare that.
