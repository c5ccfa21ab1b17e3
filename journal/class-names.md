# Older names of classes

Many classes were first named by metaphor, and a reader had to learn each. Entries keep the names of their time.

| then | now |
| --- | --- |
| `Assembler` | `LargeFinalBuilder` |
| `Average`, in the codec | `MovingAverage` |
| `Backstage` | `CubeBackgroundTasks` |
| `BoardBudget` | `WindowTotalsBudget` |
| `BoardCharge` | `WindowTotalsCharge` |
| `BoardId` | `WindowId` |
| `BoardUpkeep` | `WindowTotalsUpkeep` |
| `Board` | `WindowTotals` |
| `Bookmarks` | `CoverageTracker` |
| `CatalogKeeper` | `ControlLog` |
| `Chaser` | `RefinementScheduler` |
| `Contest` | `RowSelector` |
| `Copier` | `FinalsCopier` |
| `Crew` | `WorkerPool` |
| `Desk` | `HubCaller` |
| `Doorman` | `RaftInterceptor` |
| `DryRunFeed` | `DryRunFrameScheduler` |
| `Evidence` | `BoundsMerger` |
| `Facts` | `EncodedFrame` |
| `Feed` | `FrameScheduler` |
| `Gate` | `RollbackGuard` |
| `Holding` | `PublishDelay` |
| `HubLine` | `HubConnection` |
| `IncomingSheet` | `IncomingSiteTotals` |
| `Ledger` | `WindowStore` |
| `Look` | `SpanReader` |
| `Mender` | `SegmentRepairer` |
| `OutgoingSheet` | `OutgoingSiteTotals` |
| `Outlook` | `FlowControl` |
| `Price` | `SizeEstimator` |
| `Question` | `PendingAnswer` |
| `SheetCopier` | `SiteTotalsCopier` |
| `SheetPart` | `SiteTotalsPart` |
| `SheetSender` | `SiteTotalsSender` |
| `SheetWanted` | `SiteTotalsWanted` |
| `Sheet` | `SiteTotals` |
| `Shelf` | `WindowCache` |
| `Showcase` | `AnswerCache` |
| `Sieve` | `SendThreshold` |
| `SiteLine` | `SiteReceiver` |
| `SteppedCrew` | `SteppedWorkerPool` |
| `Survey` | `WithheldBounds` |
| `Topic` | `SharedPlan` |
| `Topics` | `SharedPlans` |
| `Vetting` | `FrameValidator` |
| `Wish` | `SendPolicy` |
| `Witness` | `SiteContribution` |
