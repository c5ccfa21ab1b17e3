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

## Names that did not tell the job

Many were one word, and several stood for different things in different packages. With only the one-word names replaced, a model that saw just the package and name of 60 random classes described 43 rightly, by its own strict grading.

| package | old | new |
| --- | --- | --- |
| app | `Clock` | `SystemClock` |
| app | `Failure` | `CommandFailure` |
| app | `FormatWatch` | `FormatVersionGuard` |
| app | `Node` | `NodeSetup` |
| app | `SpillCollector` | `SpillGcTrigger` |
| app.alerts | `AlertReports` | `AlertRenderer` |
| app.alerts | `HubFeed` | `HubAnswerFeed` |
| app.answers | `Heading` | `AnswerHeading` |
| app.answers | `HeadingForm` | `HeadingDetailLevel` |
| app.answers | `Mover` | `PinnedAnswerWriter` |
| app.answers | `Page` | `AnswerPage` |
| app.answers | `Pins` | `PinnedAnswers` |
| app.answers | `QuestionBody` | `SqlRequestParser` |
| app.answers | `Quotas` | `QuotaEnforcer` |
| app.answers | `RowSelections` | `RowSelectionRunner` |
| app.answers | `RowText` | `RowJsonCache` |
| app.answers | `Ticket` | `PinRecoveryFile` |
| app.answers | `WrittenRows` | `PinnedRowsOnDisk` |
| app.cli | `Client` | `FailoverClient` |
| app.cli | `MissingSites` | `MissingSiteProbe` |
| app.cli | `Moment` | `TimeArgument` |
| app.cli | `QueryFolder` | `QueryFolderSync` |
| app.cli | `SqlErrors` | `SqlErrorFormatter` |
| app.cli | `WatchedQuery` | `QueryWatchState` |
| app.http | `Call` | `HttpCall` |
| app.http | `SharedResult` | `RequestCoalescer` |
| app.http | `SiteHeader` | `SiteHeaderCheck` |
| app.hub | `Console` | `ConsoleFileHandler` |
| app.hub | `DiskReserve` | `FullDiskGuard` |
| app.hub | `FrameRehearsal` | `FrameDecoderWarmUp` |
| app.hub | `HubDatabase` | `PostgresQueryAdapter` |
| app.hub | `HubMonitor` | `HubStatusCache` |
| app.hub | `HubSql` | `OuterSqlComponents` |
| app.hub | `Mailbox` | `UnsentRevisions` |
| app.hub | `NodeCensus` | `FleetNodesSnapshot` |
| app.hub | `StoreHint` | `SharedMemoryWriteMarker` |
| app.hub | `WriteChain` | `WriteGapCheck` |
| app.link | `LongTurnPulse` | `BusyHubHeartbeat` |
| app.link | `NodeLinks` | `NodeLinkLimiter` |
| app.security | `Complaints` | `FileErrorLogger` |
| app.security | `Grant` | `TokenGrant` |
| app.security | `HubKeys` | `CertificateCatalogSigner` |
| app.security | `LiveTrust` | `ReloadingTrustStore` |
| app.security | `RenewingKeys` | `ReloadingKeyManager` |
| app.security | `Secrets` | `SecretsFolder` |
| app.site | `ConfirmedSchema` | `FoundingSchemaState` |
| app.site | `DuckDbScalars` | `DuckDbExpressionEvaluator` |
| app.site | `IdleRehearser` | `WarmUpScheduler` |
| app.site | `IngestRehearsal` | `IngestWarmUp` |
| app.site | `LaggingSenders` | `LaggingSenderSealHold` |
| app.site | `MadeUpLines` | `WarmUpLineGenerator` |
| app.site | `Progress` | `AppliedPositionTracker` |
| app.site | `Receipts` | `ReceiptReplies` |
| app.site | `Refusals` | `RefusalReplies` |
| app.site | `RehearsalPlan` | `ReportWarmUpPlan` |
| app.site | `ReportRehearsal` | `ReportWarmUp` |
| app.site | `SchemaCheck` | `FoundingSchemaFinder` |
| app.site | `SiteGroups` | `LocalQueryTotals` |
| app.topology | `RollUpMarks` | `RollUpDimensionFlags` |
| app.topology | `Setting` | `ConfigValueReader` |
| cube | `Booked` | `PositionedBatch` |
| cube | `Buckets` | `HistogramBuckets` |
| cube | `Cells` | `KeyedTotals` |
| cube | `Coarsening` | `CoarseningRule` |
| cube | `Demand` | `ViewDemand` |
| cube | `Disk` | `FileOperations` |
| cube | `FirstRecords` | `RecordListingSpec` |
| cube | `Gathering` | `BatchJoiner` |
| cube | `HashedKeys` | `HashOrderedKeys` |
| cube | `HintFolder` | `SharedMemoryFolder` |
| cube | `Key` | `GroupKeyBuilder` |
| cube | `KeyOrder` | `KeySorter` |
| cube | `Keys` | `NumberedKeySet` |
| cube | `Name` | `GroupKey` |
| cube | `Numbering` | `LongNumbering` |
| cube | `PackedColumns` | `LazyBatchColumns` |
| cube | `Packing` | `PackedNumbers` |
| cube | `Partial` | `PartialTotals` |
| cube | `Place` | `SiteLocation` |
| cube | `Range` | `DistributionValueRange` |
| cube | `Scalar` | `ScalarExpression` |
| cube | `Series` | `WindowSeries` |
| cube | `Shape` | `ViewShape` |
| cube | `Spill` | `SpillFiles` |
| cube | `Split` | `RangeSplit` |
| cube | `Sums` | `LargeSumConverter` |
| cube.aggregate | `Binding` | `ViewLocationSpecializer` |
| cube.aggregate | `Chunk` | `EncodedTotals` |
| cube.aggregate | `CodedColumn` | `DictionaryColumn` |
| cube.aggregate | `Columns` | `BatchColumnCache` |
| cube.aggregate | `Conditions` | `FilterCompiler` |
| cube.aggregate | `Derivation` | `ViewDerivation` |
| cube.aggregate | `ExactValues` | `ExactPercentileView` |
| cube.aggregate | `GroupValues` | `ComputedColumnTable` |
| cube.aggregate | `Projection` | `ComputedColumnProjection` |
| cube.aggregate | `Router` | `FilterRouter` |
| cube.aggregate | `Runs` | `BucketValueRuns` |
| cube.aggregate | `Samples` | `DistributionSamples` |
| cube.aggregate | `Selection` | `SelectionVector` |
| cube.aggregate | `SliceTally` | `SliceAccumulator` |
| cube.aggregate | `Splitter` | `RangeSplitter` |
| cube.aggregate | `TimeBinding` | `ViewTimeSpecializer` |
| formats | `BoundedText` | `RegexReadLimiter` |
| formats | `Envelope` | `JsonWrappedFormat` |
| formats | `Formats` | `FormatResolver` |
| formats | `Layout` | `LineLayout` |
| formats | `Lines` | `LineBoundaries` |
| formats | `Mapping` | `FieldMapping` |
| formats | `NginxShapes` | `NginxVariablePatterns` |
| formats | `NginxTemplate` | `NginxLineParser` |
| formats | `RequestFields` | `HostPathNormalizer` |
| formats | `TabLayout` | `W3cExtendedLayout` |
| formats | `Times` | `LogTimeParser` |
| formats | `Values` | `LogValueParser` |
| hub | `CatchUp` | `CatchUpTracker` |
| hub | `Demands` | `SiteDemands` |
| hub.alerts | `HubView` | `RuleEvaluationContext` |
| hub.alerts | `Labels` | `LabelSanitizer` |
| hub.alerts | `Notice` | `AlertmanagerNotice` |
| hub.alerts | `Outbox` | `AlertOutbox` |
| hub.alerts | `Page` | `FiredAlert` |
| hub.alerts | `Presence` | `HubReturnDetector` |
| hub.alerts | `QuietPeriod` | `CatchUpGracePeriod` |
| hub.alerts | `ReceiverQueue` | `AlertmanagerQueue` |
| hub.alerts | `Sightings` | `AlertRowScan` |
| hub.alerts | `WindowEvidence` | `AnswerCoverageCheck` |
| hub.answers | `Agenda` | `DueQueue` |
| hub.answers | `AnswerGate` | `CatchUpAnswerGate` |
| hub.answers | `Answers` | `AnswerComponents` |
| hub.answers | `ChangedWindows` | `ChangedWindowPolicy` |
| hub.answers | `CoverageList` | `AnswerCoverageList` |
| hub.answers | `DerivedFinals` | `DerivedResultStore` |
| hub.answers | `Evaluated` | `EvaluationResult` |
| hub.answers | `FinalJob` | `LargeFinalJob` |
| hub.answers | `FinalParts` | `FinalStorageFormat` |
| hub.answers | `FinalPieces` | `FinalMessageSplitter` |
| hub.answers | `FinalTask` | `LargeFinalTask` |
| hub.answers | `Finals` | `FinalAnswerStore` |
| hub.answers | `FinalsBeforeNulls` | `LegacyFinalsMigration` |
| hub.answers | `Freshness` | `AnswerFreshnessCheck` |
| hub.answers | `HeldHoursExchange` | `OldFinalsExchange` |
| hub.answers | `KnowledgeTable` | `SiteProvenanceTable` |
| hub.answers | `MergedRows` | `MergeTaskPlanner` |
| hub.answers | `OpenSites` | `IncompleteSites` |
| hub.answers | `OwedWindows` | `OverdueWindowCounter` |
| hub.answers | `Pane` | `PaneSnapshot` |
| hub.answers | `PanedSite` | `SitePaneCoverage` |
| hub.answers | `PeerCopies` | `PeerCopyCoordinator` |
| hub.answers | `PeerInquiry` | `PeerFinalInquiry` |
| hub.answers | `Query` | `LiveQueryState` |
| hub.answers | `RegionDoubt` | `PendingRegionChange` |
| hub.answers | `Revision` | `AnswerProvenance` |
| hub.answers | `Roll` | `WindowSites` |
| hub.answers | `RollCall` | `WindowSitesFinder` |
| hub.answers | `ShortRevision` | `CompactProvenanceCodec` |
| hub.answers | `SiteAdvisor` | `SiteSteeringPlanner` |
| hub.answers | `SiteChanges` | `SiteChangeDetector` |
| hub.answers | `SiteNeed` | `SiteObligations` |
| hub.answers | `SiteNeeds` | `SiteObligationsFinder` |
| hub.answers | `SortingTask` | `GroupSortingTask` |
| hub.answers | `UnfinishedWindows` | `AwaitedSitesIndex` |
| hub.answers | `WaitingFinals` | `FinalsAwaitingClaims` |
| hub.answers | `WritingTask` | `FinalPartsWritingTask` |
| hub.asks | `BandPlanner` | `PercentileBandPlanner` |
| hub.asks | `FilterRounds` | `BloomFilterRounds` |
| hub.asks | `Focus` | `DecidingGroups` |
| hub.asks | `Limit` | `WithholdingLimit` |
| hub.asks | `OrderBook` | `SiteOrderBatcher` |
| hub.asks | `OrderLimit` | `OrderMessageSizeLimit` |
| hub.asks | `Refinement` | `RefinementRound` |
| hub.asks | `SealedSite` | `SealedSiteThresholds` |
| hub.asks | `StandingOrders` | `SiteOrderTracker` |
| hub.asks | `Steering` | `OpenWindowSteering` |
| hub.asks | `SteeringGate` | `SteeringChangeFilter` |
| hub.asks | `Watch` | `WatchedGroups` |
| hub.catalog | `LookupKeeper` | `LookupUploadManager` |
| hub.catalog | `Registrar` | `CatalogWriter` |
| hub.catalog | `Registry` | `HubCatalogStore` |
| hub.catalog | `Waits` | `TimedWaits` |
| hub.claims | `WantedClaims` | `ClaimFrontierBuilder` |
| hub.evidence | `Exclusion` | `GroupExclusionCheck` |
| hub.evidence | `FilterCounts` | `BloomFilterSlotCounts` |
| hub.evidence | `FilteredCaps` | `BloomFilteredCaps` |
| hub.evidence | `Intervals` | `GroupBounds` |
| hub.evidence | `Joined` | `JoinedBounds` |
| hub.evidence | `Percentiles` | `PercentileBounds` |
| hub.evidence | `Rollups` | `CoarseGroupBounds` |
| hub.fleet | `CarriedClaims` | `ClaimCarryOver` |
| hub.fleet | `DoubtfulFinals` | `RemovedHubWindows` |
| hub.fleet | `EarlierFinals` | `LegacyFinalClaims` |
| hub.fleet | `FleetChanges` | `FleetChangeQueue` |
| hub.fleet | `FleetKeeper` | `FleetManager` |
| hub.fleet | `TopologyRequest` | `TopologyFileEdits` |
| hub.fleet | `VoteAttempt` | `PaxosRound` |
| hub.fleet | `VoterRoll` | `VoterEligibilityPolicy` |
| hub.ledger | `Coverage` | `SiteViewCoverage` |
| hub.ledger | `CoverageSteps` | `CoverageUpdater` |
| hub.ledger | `Entries` | `WindowTotalsFormat` |
| hub.ledger | `FiledReport` | `ReportInCommit` |
| hub.ledger | `KnownLog` | `CountedLogPrefix` |
| hub.ledger | `KnownLogs` | `LogProgressStore` |
| hub.ledger | `PostedTable` | `PendingUpdateTable` |
| hub.ledger | `Posting` | `PendingUpdate` |
| hub.ledger | `Ratio` | `MeasureRatio` |
| hub.ledger | `RatioCeilings` | `RatioExcessBounds` |
| hub.ledger | `Source` | `SourceFrames` |
| hub.ledger | `Sources` | `SourceFramesList` |
| hub.ledger | `Tally` | `SiteTotalsByRow` |
| hub.ledger | `Update` | `WindowUpdate` |
| hub.ledger | `WindowAccounts` | `WindowSiteTotalsTable` |
| hub.ledger | `WindowReader` | `SiteContributionReader` |
| hub.ledger | `WindowTotalsCharge` | `WindowCostAttribution` |
| hub.links | `Announcement` | `PeerAnnouncement` |
| hub.links | `AnswerListener` | `AnswerMessageListener` |
| hub.links | `Backlog` | `BacklogForecast` |
| hub.links | `DiskLosses` | `HubDiskLossTimes` |
| hub.links | `FollowedLog` | `SealDigestTracker` |
| hub.links | `FrameLimit` | `FrameApplyCostLimit` |
| hub.links | `KeptFields` | `FieldStartTimeStore` |
| hub.links | `LastHeard` | `LastHeardStore` |
| hub.links | `Links` | `LinkComponents` |
| hub.links | `LogExchange` | `LogProgressExchange` |
| hub.links | `LogWitnesses` | `LogWitnessCoordinator` |
| hub.links | `MembershipCheck` | `OwnRemovalProbe` |
| hub.links | `Meter` | `ByteMeter` |
| hub.links | `Peer` | `PeerHub` |
| hub.links | `PeerLog` | `PeerLogProgress` |
| hub.links | `PeerPresence` | `AlertingUptimeExchange` |
| hub.links | `SiteEntryCheck` | `CatalogEntryVerifier` |
| hub.links | `SiteRoster` | `SiteReceiverRegistry` |
| hub.links | `SiteTraffic` | `SiteTrafficMeter` |
| hub.links | `TailLinks` | `TailRoutes` |
| hub.links | `TimeAway` | `AbsenceDetector` |
| hub.links | `TimeOpinion` | `SiteClockEstimate` |
| hub.model | `Capacity` | `HubCapacity` |
| hub.model | `CatalogKeys` | `CatalogSigner` |
| hub.model | `Deletion` | `DeletionResult` |
| hub.model | `Explanation` | `QueryExplanation` |
| hub.model | `Follower` | `AnswerFollower` |
| hub.model | `HubParts` | `HubDependencies` |
| hub.model | `Keeping` | `RetentionHold` |
| hub.model | `Lookup` | `AnswerReply` |
| hub.model | `LookupChange` | `LookupChangeResult` |
| hub.model | `Panes` | `SlidingPanePolicy` |
| hub.model | `Registration` | `RegistrationResult` |
| hub.model | `Suspension` | `QuerySuspension` |
| hub.tails | `RangeReader` | `KeyRangeMerger` |
| hub.tails | `SiteTails` | `SiteTailRequests` |
| hub.tails | `StoredRun` | `StoredPageRun` |
| hub.tails | `TailFetch` | `TailPageReceiver` |
| hub.tails | `Tails` | `TailFetcher` |
| lab.audit | `Aggregate` | `TwoStepAggregate` |
| lab.audit | `Answers` | `AnswerChecker` |
| lab.audit | `Claim` | `ClaimedFinal` |
| lab.audit | `ClaimFile` | `ClaimedFinalsFile` |
| lab.audit | `Duck` | `ScratchDatabase` |
| lab.audit | `Event` | `RecordingEntry` |
| lab.audit | `FinalRows` | `FinalRowsReader` |
| lab.audit | `Finals` | `FinalsReader` |
| lab.audit | `LightAudit` | `LightSiteAudit` |
| lab.audit | `Masked` | `MaskedSql` |
| lab.audit | `Merger` | `ReductionMerger` |
| lab.audit | `NoRegress` | `NoRegressionCheck` |
| lab.audit | `OpenAnswer` | `RecordedOpenAnswer` |
| lab.audit | `PlainPartials` | `BaselineBytesEstimator` |
| lab.audit | `PlayedTruth` | `LightSiteRecords` |
| lab.audit | `Reduction` | `SiteReduction` |
| lab.audit | `Select` | `SelectClauses` |
| lab.audit | `Thinning` | `GroupSample` |
| lab.audit | `Timing` | `FreshnessAudit` |
| lab.audit | `Truth` | `RawRecords` |
| lab.audit | `Values` | `ValueComparison` |
| lab.audit | `WeightedSelect` | `WeightedQueryRewriter` |
| lab.bench | `AgedStart` | `AgedClusterSetup` |
| lab.bench | `Churn` | `QueryChurnGenerator` |
| lab.bench | `Figures` | `RunStatistics` |
| lab.bench | `Observer` | `QueryObserver` |
| lab.bench | `Reading` | `MeterReading` |
| lab.bench | `Share` | `MachineBenchRunner` |
| lab.bench | `SpreadRun` | `MultiMachineOptions` |
| lab.bench | `Workload` | `WorkloadOptions` |
| lab.client | `Api` | `NodeHttpClient` |
| lab.client | `LineFile` | `CompressedLineFile` |
| lab.client | `Schedule` | `RunScheduleOptions` |
| lab.client | `Standing` | `RegisteredQuery` |
| lab.cluster | `Blueprint` | `TopologyBuilder` |
| lab.cluster | `Launcher` | `NodeLaunchSettings` |
| lab.cluster | `Member` | `FaultTarget` |
| lab.codecs | `Backlog` | `WithheldGroups` |
| lab.codecs | `Playback` | `RecordingBenchmark` |
| lab.codecs | `Recording` | `RecordingCodec` |
| lab.codecs | `Roles` | `SampleViews` |
| lab.codecs | `Script` | `FrameGenerator` |
| lab.codecs | `Trial` | `CodecTrial` |
| lab.cost | `Phase` | `SendingPhase` |
| lab.demo | `Controls` | `FaultControlServer` |
| lab.distinct | `CodedLink` | `LinkByteCounter` |
| lab.distinct | `Design` | `DistinctCountDesign` |
| lab.distinct | `EveryValue` | `SendAllAddressesDesign` |
| lab.distinct | `OnlyStrays` | `HomeSiteCountDesign` |
| lab.distinct | `Visitors` | `VisitorGenerator` |
| lab.history | `History` | `GeneratedHistory` |
| lab.history | `LocalEndpoint` | `InProcessEndpointDriver` |
| lab.history | `PastCluster` | `HistoryGeneratingCluster` |
| lab.history | `PastHub` | `HistoryGeneratingHub` |
| lab.history | `PastSite` | `HistoryGeneratingSite` |
| lab.intake | `Cost` | `CostPerRecord` |
| lab.intake | `PlaneCodec` | `BytePlaneBatchCodec` |
| lab.light | `LightCube` | `PlaybackCube` |
| lab.light | `Playlist` | `BatchSchedule` |
| lab.light | `Reel` | `TotalledBatches` |
| lab.load | `Feed` | `SiteRecordSource` |
| lab.load | `Load` | `SiteLoadGenerator` |
| lab.sim | `Action` | `OperatorAction` |
| lab.sim | `Administrator` | `FleetActionRunner` |
| lab.sim | `Deadlines` | `AnswerDeadlineCheck` |
| lab.sim | `Excuses` | `DeadlineExemptions` |
| lab.sim | `HiddenHub` | `HubAndSitePartition` |
| lab.sim | `Historian` | `OneTimeQuestioner` |
| lab.sim | `HubChanges` | `HubChangeProcedures` |
| lab.sim | `HubFiles` | `HubTopologyEditor` |
| lab.sim | `Interruption` | `ProposalFaultTrigger` |
| lab.sim | `Load` | `TrafficSettings` |
| lab.sim | `Lottery` | `ScenarioGenerator` |
| lab.sim | `NameClash` | `QueryNameClashScenario` |
| lab.sim | `Operator` | `SimulatedQueryOwner` |
| lab.sim | `QuorumLottery` | `QuorumScenarioGenerator` |
| lab.sim | `Reader` | `CheckingAnswerReader` |
| lab.sim | `Restores` | `SiteRestoreProcedure` |
| lab.sim | `Roamer` | `HubSwitchingReader` |
| lab.sim | `RuleEdits` | `RegionAndLevelEdits` |
| lab.sim | `Saboteur` | `FaultInjector` |
| lab.sim | `SiteChanges` | `SiteChangeProcedures` |
| lab.sim | `SlidingListings` | `SlidingQueryScenarios` |
| lab.sim | `Steps` | `ProcedureRunner` |
| lab.sim | `Tools` | `ProcedureContext` |
| lab.sim | `Topologies` | `TopologyEdits` |
| lab.sim | `Watched` | `AcknowledgedQuery` |
| lab.sim | `WriteOffs` | `SiteWriteOffProcedure` |
| lab.sim | `WrongCertificate` | `WrongCertificateFault` |
| lab.sim.judge | `History` | `SiteReceiptHistory` |
| lab.sim.judge | `Hit` | `LoggedRequest` |
| lab.sim.judge | `HubDoubts` | `HubDataLossTracker` |
| lab.sim.judge | `Line` | `BoundedRow` |
| lab.sim.judge | `Question` | `QueryModel` |
| lab.sim.judge | `Receipts` | `AcknowledgedRecords` |
| lab.sim.judge | `Regions` | `WindowRegions` |
| lab.sim.judge | `Revision` | `FullyReadAnswer` |
| lab.sim.judge | `Setting` | `TopologyValue` |
| lab.sim.judge | `Usefulness` | `UsefulnessJudge` |
| lab.sim.judge | `Value` | `SelectedValue` |
| lab.sim.world | `Disk` | `SimulatedHubStore` |
| lab.sim.world | `Machine` | `SimulatedProcess` |
| lab.sim.world | `Seams` | `TestHooks` |
| lab.sim.world | `SimulatedKeys` | `SimulatedCatalogSigner` |
| lab.sim.world | `StoredNode` | `FileBackedSiteNode` |
| lab.sim.world | `StoredSite` | `FileBackedSite` |
| lab.sim.world | `Timeline` | `VirtualTimeScheduler` |
| lab.sim.year | `Clients` | `CheckingQueryClients` |
| lab.sim.year | `Gauge` | `ResourceGrowthGauge` |
| lab.sim.year | `HeapCensus` | `HeapSizeEstimator` |
| lab.sim.year | `Maintenance` | `MonthlyFleetChanges` |
| lab.sim.year | `Schedule` | `LongRunSettings` |
| lab.sim.year | `Select` | `DomainTotalsQuery` |
| lab.sim.year | `TurnMeter` | `TurnAllocationMeter` |
| lab.traffic | `Dice` | `HashedRandom` |
| lab.traffic | `Queries` | `QueryMixGenerator` |
| lab.traffic | `Source` | `RequestSource` |
| lab.trials | `ByteAccount` | `LinkBytesBreakdown` |
| lab.trials | `Design` | `DesignVariant` |
| lab.trials | `Ladder` | `LevelLadderController` |
| lab.trials | `Recount` | `ReferenceAnswerCalculator` |
| lab.trials | `Score` | `TrialMetricsCollector` |
| lab.trials | `Watch` | `AnswerWatcher` |
| lab.trials | `Weather` | `TrialFaults` |
| lab.views | `EachViewTests` | `UnindexedFilterBaseline` |
| lab.views | `Rig` | `CubeHarness` |
| lab.views | `Tape` | `LoopedLog` |
| outer | `Dialect` | `SiteDialectCheck` |
| outer | `JointCoverage` | `CombinedPartCoverage` |
| outer | `OneTimeSql` | `OneTimeSqlRunner` |
| outer | `OuterSql` | `OuterSqlRunner` |
| outer | `PartRounds` | `QueryPartFetcher` |
| outer | `PartSource` | `PartAnswerSource` |
| outer | `Question` | `OneTimeQuestion` |
| outer | `Scope` | `ReaderScope` |
| outer | `Unanswered` | `UnansweredException` |
| outer.cut | `Advice` | `ErrorMessageRewriter` |
| outer.cut | `AggregationCut` | `AggregationCutter` |
| outer.cut | `Analyzer` | `RecordQueryFinder` |
| outer.cut | `Cut` | `CutQuery` |
| outer.cut | `Cutter` | `QueryCutter` |
| outer.cut | `ExtremePick` | `ArgMinMaxAggregate` |
| outer.cut | `Folding` | `ClausePushdown` |
| outer.cut | `Formulas` | `AggregateFormulas` |
| outer.cut | `GroupPrinter` | `GroupExpressionPrinter` |
| outer.cut | `GroupTables` | `GroupTableUnion` |
| outer.cut | `Growth` | `MonotonicityAnalyzer` |
| outer.cut | `ImpliedClauses` | `ImpliedClauseWriter` |
| outer.cut | `KeyColumns` | `KeyColumnClassifier` |
| outer.cut | `KeyList` | `SemiJoinKeyFilter` |
| outer.cut | `ListingCut` | `RecordListingCutter` |
| outer.cut | `Merge` | `OutputMergeRule` |
| outer.cut | `Monotone` | `MonotoneExpressions` |
| outer.cut | `Part` | `SiteQueryDraft` |
| outer.cut | `PartLayout` | `AggregationPartPlanner` |
| outer.cut | `Parts` | `SiteQueryCollector` |
| outer.cut | `Pieces` | `PiecewiseSplitter` |
| outer.cut | `Pushdown` | `PredicatePushdown` |
| outer.cut | `Rankings` | `RankingWindowFunctions` |
| outer.cut | `Read` | `RecordsRead` |
| outer.cut | `Reaggregation` | `NestedAggregationMerger` |
| outer.cut | `RecordRules` | `RecordExpressionCheck` |
| outer.cut | `RecordTests` | `RecordPredicateTranslator` |
| outer.cut | `RegroupingWriter` | `OuterAggregationWriter` |
| outer.cut | `Relation` | `RecordsRelation` |
| outer.cut | `Replacement` | `OuterSqlFragment` |
| outer.cut | `Scope` | `NameScope` |
| outer.cut | `StandingRules` | `StandingQueryCheck` |
| outer.cut | `TableTimes` | `TableTimeRangeFinder` |
| outer.cut | `TextTests` | `LikePatternTranslator` |
| outer.cut | `Ties` | `TieBreaker` |
| outer.cut | `TimeSteps` | `TimeGranularityFinder` |
| outer.cut | `Total` | `SiteAggregate` |
| outer.cut | `UpperLimits` | `UpperLimitDetector` |
| outer.cut | `ValueBounds` | `BoundsSqlWriter` |
| outer.cut | `Warnings` | `CostWarnings` |
| outer.hub | `HubAccess` | `HubThreadCaller` |
| outer.hub | `OuterResults` | `OuterResultCache` |
| outer.hub | `PartHead` | `PartFirstRows` |
| outer.hub | `StandingSql` | `StandingAnswerService` |
| outer.hub | `StoredCuts` | `CutQueryCodec` |
| outer.tree | `Nodes` | `NodeFactory` |
| outer.tree | `Refusal` | `UnsupportedQueryException` |
| outer.tree | `SqlEngine` | `DuckDbSyntaxService` |
| postgres | `Connections` | `ConnectionLimiter` |
| postgres | `Database` | `QueryBackend` |
| postgres | `Outcome` | `StatementResult` |
| postgres.catalog | `CatalogRespelling` | `CatalogSqlTranslator` |
| postgres.protocol | `MessageBody` | `MessageFieldReader` |
| postgres.protocol | `Parameters` | `ParameterDecoder` |
| postgres.protocol | `Values` | `ResultValueEncoder` |
| postgres.text | `Respelling` | `TokenRewriteRule` |
| shipper.accounting | `BatchBodies` | `BatchAssembler` |
| shipper.accounting | `LineAccounts` | `RejectedLinePolicy` |
| shipper.accounting | `LineFates` | `ReceiptLineOutcomes` |
| shipper.accounting | `OldLines` | `OldLinesPolicy` |
| shipper.delivery | `BinaryOffer` | `BinaryFormatNegotiation` |
| shipper.delivery | `Courier` | `RetryingSender` |
| shipper.delivery | `SiteMarks` | `FileFingerprintClient` |
| shipper.delivery | `Verdict` | `BatchVerdict` |
| shipper.files | `Content` | `LogContent` |
| shipper.files | `MissedLinkTargets` | `MissedSymlinkTargetFinder` |
| shipper.files | `RotationPlace` | `RotatedFileLocation` |
| shipper.files | `SampledLine` | `LineFingerprint` |
| shipper.follow | `EmptyLogs` | `EmptyLogTracker` |
| shipper.follow | `FileMarks` | `FileFingerprints` |
| shipper.follow | `LogLines` | `RawLineChunk` |
| shipper.follow | `MissingLines` | `MissingLinesReporter` |
| shipper.follow | `MovedFiles` | `MovedFileFinder` |
| shipper.follow | `NewLogs` | `NewLogHistorySkipper` |
| shipper.follow | `OldestUnread` | `OldestUnreadTimeFinder` |
| shipper.follow | `Reading` | `BatchLines` |
| shipper.follow | `RotationPlaces` | `RotatedLocationTracker` |
| shipper.follow | `TimeOrder` | `TimeAlignedBatcher` |
| shipper.follow | `UnreadableEnds` | `UnreadableEndReporter` |
| shipper.follow | `UnsentLines` | `UnsentLineReader` |
| shipper.follow | `Whereabouts` | `LogLocations` |
| shipper.progress | `CopiedLines` | `CopiedLineDetector` |
| shipper.progress | `Doubts` | `PossibleDuplicateDetector` |
| shipper.progress | `FilePieces` | `FileExcerptDetector` |
| shipper.progress | `LastLines` | `LastLinesFingerprint` |
| shipper.progress | `LastRead` | `LastReadFile` |
| shipper.progress | `Match` | `FileMatch` |
| shipper.progress | `ServerRepeats` | `ServerDuplicateDetector` |
| shipper.refusal | `Refusal` | `ShipperStopException` |
| shipper.refusal | `WhenUnsure` | `UncertainLinesPolicy` |
| shipper.state | `Backlog` | `ReadAheadSpoolFile` |
| shipper.state | `DiskRoom` | `StateDiskQuota` |
| shipper.state | `LogStandings` | `LogAcceptanceStates` |
| shipper.state | `RejectedLines` | `RejectedLineStore` |
| site | `ControlLog` | `CatalogAndVoteLog` |
| site | `Horizon` | `RetentionHorizon` |
| site | `NodeDisk` | `DiskSpaceBudget` |
| site | `PaneSource` | `PaneCopySource` |
| site | `Records` | `CommittedRecords` |
| site | `RollUpSource` | `RollUpCopySource` |
| site | `Silence` | `SilentProducers` |
| site.ingest | `Allowance` | `RequestMemoryBudget` |
| site.ingest | `ArrayLines` | `JsonArraySplitter` |
| site.ingest | `Attempts` | `UnsequencedRequestOutcomes` |
| site.ingest | `BodyCopy` | `BodyCopyingStream` |
| site.ingest | `BulkStream` | `BulkReadInputStream` |
| site.ingest | `Digits` | `DigitParser` |
| site.ingest | `Encoding` | `BodyCompression` |
| site.ingest | `FastLine` | `FastLineParser` |
| site.ingest | `FieldNames` | `FieldNameMatcher` |
| site.ingest | `Intake` | `IngestService` |
| site.ingest | `JacksonLine` | `ReferenceLineParser` |
| site.ingest | `Lead` | `JsonMemberPrefix` |
| site.ingest | `LooseValues` | `LenientValueParser` |
| site.ingest | `OtlpLogs` | `OtlpLogsConverter` |
| site.ingest | `OtlpSyntax` | `OtlpMessageReader` |
| site.ingest | `PaidBytes` | `BudgetedBytes` |
| site.ingest | `Parsed` | `ParsedBody` |
| site.ingest | `Rules` | `LineLimits` |
| site.ingest | `UnnamedRequest` | `UnsequencedRequest` |
| site.ingest | `ZstdFrames` | `ZstdDecompressingStream` |
| site.log | `Admission` | `BatchAdmissionControl` |
| site.log | `Arrivals` | `PendingRequests` |
| site.log | `CopyDetector` | `RestoredFolderDetector` |
| site.log | `Deadlines` | `PolledTimeouts` |
| site.log | `DiskWatch` | `SlowDiskDetector` |
| site.log | `ElectionWait` | `LeaderChangeRetrier` |
| site.log | `Engine` | `RaftSupervisor` |
| site.log | `EntryPace` | `EntryBatchingPolicy` |
| site.log | `FieldAgreement` | `SchemaFieldsCheck` |
| site.log | `FolderLabel` | `FixedSettingFile` |
| site.log | `FullDisks` | `FullDiskPolicy` |
| site.log | `HistoryConflicts` | `LogConflictResolver` |
| site.log | `LogParts` | `LogComponents` |
| site.log | `LogTip` | `AppliedLogEnd` |
| site.log | `Loops` | `BackgroundLoops` |
| site.log | `MemberNames` | `MemberNamesFile` |
| site.log | `Membership` | `IncarnationCheck` |
| site.log | `NodeCondition` | `DiskHealthTracker` |
| site.log | `SettingsRequest` | `SettingsChangeRequester` |
| site.log | `SortSchedule` | `SegmentSortPolicy` |
| site.log | `SpareRoom` | `ReservedDiskSpace` |
| site.log | `Standing` | `NodeIdentityStatus` |
| site.log | `Status` | `NodeStatus` |
| site.log | `Surroundings` | `LogEnvironment` |
| site.log | `UnappliedEpochs` | `UnappliedEntriesCheck` |
| site.log.port | `CallChannel` | `RpcClient` |
| site.log.port | `CallService` | `RpcServer` |
| site.log.port | `Purpose` | `ConnectionPurpose` |
| site.log.raft | `ConfirmationGuard` | `AppendAcknowledgementGuard` |
| site.log.raft | `Envelope` | `IncarnationHeader` |
| site.log.raft | `Feeder` | `FollowerAppender` |
| site.log.raft | `Hint` | `SharedMemoryMark` |
| site.log.raft | `Incarnations` | `NodeIncarnationTable` |
| site.log.raft | `Machine` | `StateMachineAdapter` |
| site.log.raft | `Mark` | `ProgressMark` |
| site.log.raft | `Raft` | `RunningRatisServer` |
| site.log.raft | `RatisExits` | `RatisExitGuard` |
| site.log.raft | `SegmentCache` | `RatisCacheEvictionFix` |
| site.log.raft | `Settings` | `RatisSettings` |
| site.log.raft | `SlowVotes` | `SlowVoteTimeoutPolicy` |
| site.log.sorted | `Block` | `SortedRecordBlock` |
| site.log.sorted | `GroupRestorer` | `LogOrderRestorer` |
| site.log.sorted | `JoinedColumn` | `ConcatenatedColumn` |
| site.log.state | `Absences` | `FollowerAbsences` |
| site.log.state | `Archive` | `RecordWriter` |
| site.log.state | `Commands` | `CommandCodec` |
| site.log.state | `CopyCheck` | `RestoredLogVerdict` |
| site.log.state | `FleetNews` | `HubCheckResults` |
| site.log.state | `Footprint` | `BatchSlices` |
| site.log.state | `Holdings` | `RollUpProgress` |
| site.log.state | `LeaseRequests` | `LeaseRequestCodec` |
| site.log.state | `Marks` | `ClientFingerprintTable` |
| site.log.state | `Outcomes` | `OutcomeCodec` |
| site.log.state | `ProducerWait` | `ProducerWaitTimer` |
| site.log.state | `Producers` | `ProducerDeduplicationTable` |
| site.log.state | `RecentBodies` | `RecentBodyDigests` |
| site.log.state | `Seals` | `SealHistory` |
| site.log.state | `Terms` | `RaftTermEncoding` |
| site.log.store | `BatchFrame` | `BatchHeader` |
| site.log.store | `GroupHead` | `SortedGroupHeader` |
| site.log.store | `Index` | `SegmentCatalog` |
| site.log.store | `Section` | `SegmentSection` |
| site.log.store | `Segment` | `SegmentIndex` |
| site.log.store | `SegmentScan` | `SegmentScanRequest` |
| site.log.store | `SortedGroup` | `SortedBatchGroup` |
| site.log.store | `StretchReader` | `SegmentRangeReader` |
| site.uplink | `Cadence` | `ReportSchedule` |
| site.uplink | `Channel` | `ViewReporter` |
| site.uplink | `Channels` | `ViewReporterSet` |
| site.uplink | `ColdLot` | `ColdGroupRows` |
| site.uplink | `Delivery` | `FrameDelivery` |
| site.uplink | `Draft` | `FrameDraft` |
| site.uplink | `FilterAsks` | `BloomFilterAskHandler` |
| site.uplink | `FollowedSeries` | `TrackedWindowSeries` |
| site.uplink | `GroupSizes` | `WithheldToSizeRatios` |
| site.uplink | `HubNeeds` | `OldestNeededTimes` |
| site.uplink | `Increment` | `SharedTotalsDelta` |
| site.uplink | `ListingSchedule` | `RecordListingSchedule` |
| site.uplink | `LoadAdmission` | `WindowLoadAdmission` |
| site.uplink | `Outbox` | `WindowOutbox` |
| site.uplink | `Outboxes` | `ViewOutboxes` |
| site.uplink | `Pace` | `TailRateLimit` |
| site.uplink | `Ranking` | `RowsByWeight` |
| site.uplink | `SeriesFollower` | `WindowSeriesTracker` |
| site.uplink | `WantedBands` | `WantedPercentileBands` |
| site.uplink | `Windows` | `WindowAskHandler` |
| site.uplink | `Withholding` | `WithheldTotals` |
| site.views | `BoundView` | `SiteSpecializedView` |
| site.views | `BoundedTotals` | `SpillingTotalsMerger` |
| site.views | `Cover` | `SpanReadPlan` |
| site.views | `Grain` | `PaneLength` |
| site.views | `HeldSlice` | `InMemorySlice` |
| site.views | `HeldSliceBudget` | `SliceMemoryBudget` |
| site.views | `Inbox` | `LiveEventQueue` |
| site.views | `Increments` | `TotalsSinceCut` |
| site.views | `KeptViews` | `StandingQueryViews` |
| site.views | `Layer` | `SliceLayer` |
| site.views | `LiveFeed` | `LiveViewGeneration` |
| site.views | `Loads` | `WindowLoadRunner` |
| site.views | `Panes` | `PaneFileSet` |
| site.views | `Part` | `ChunkPartSelector` |
| site.views | `ProjectedCuts` | `ExpressionViewCuts` |
| site.views | `ProjectedFeed` | `ExpressionViewUpdater` |
| site.views | `Reader` | `ViewReader` |
| site.views | `ScalarCache` | `ExpressionResultCache` |
| site.views | `Scanner` | `RecordScanner` |
| site.views | `Snapshot` | `LiveTotalsSnapshot` |
| site.views | `SpanReader` | `SpanSnapshotReader` |
| site.views | `StandingRollUp` | `RollUpReader` |
| site.views | `TaskLane` | `BoundedTaskExecutor` |
| site.views | `TimelessShelf` | `TimeViewTotalsFinder` |
| site.views | `ViewPanes` | `ViewPaneManager` |
| sql | `BlockedRows` | `DiskBlockRows` |
| sql | `Choice` | `ConditionalTerm` |
| sql | `Condition` | `HavingCondition` |
| sql | `Cursor` | `GroupEvaluationCursor` |
| sql | `Groups` | `BoundedGroups` |
| sql | `Interpolation` | `ContinuousPercentile` |
| sql | `LargeSums` | `LargeSumBounds` |
| sql | `LineBinder` | `LogLineQueryBinder` |
| sql | `ListedRows` | `DetachedRows` |
| sql | `Listing` | `ListedGroups` |
| sql | `ListingCodec` | `ListedGroupsCodec` |
| sql | `NormalForm` | `FilterNormalizer` |
| sql | `Ordering` | `UncertainGroupOrder` |
| sql | `Output` | `OutputColumn` |
| sql | `Preferred` | `NullSkippingTerm` |
| sql | `Quantity` | `TypedNumber` |
| sql | `QueryNames` | `QueryNameResolver` |
| sql | `RecordCondition` | `RowLevelAccessFilter` |
| sql | `RecordFilters` | `NormalizedFilterCache` |
| sql | `Slots` | `TotalSlots` |
| sql | `Syntax` | `SyntaxNode` |
| sql | `Term` | `NumericTerm` |
| sql | `TimeSyntax` | `TimeExpressionParser` |
| sql | `Total` | `AggregateTerm` |
| sql | `UpperLimits` | `PlanUpperLimitDetector` |
| sql | `ValueCount` | `NonNullCount` |
| sql | `Verdict` | `ThreeValuedTruth` |
| sql | `WholeQuotient` | `IntegerDivision` |
| wire | `Bands` | `PercentileBands` |
| wire | `BucketRun` | `BucketRangeNumbering` |
| wire | `BulkReceiver` | `BulkBytesAcknowledger` |
| wire | `BulkSender` | `BulkBytesTracker` |
| wire | `Chain` | `FrameChainId` |
| wire | `ChangingTrust` | `ReloadableTrustManager` |
| wire | `Committees` | `WitnessCommittees` |
| wire | `ControlMessages` | `ControlMessageCodec` |
| wire | `Definition` | `QueryDefinition` |
| wire | `EntryMap` | `CatalogEntryMap` |
| wire | `HubMessages` | `HubVoteMessageCodec` |
| wire | `KeyFilter` | `KeyBloomFilter` |
| wire | `Layout` | `ClusterLayout` |
| wire | `LinkBudget` | `LinkCongestionController` |
| wire | `Messages` | `MessageCodec` |
| wire | `Motion` | `FleetMotion` |
| wire | `NodeDirectory` | `NodeInfoEndpoint` |
| wire | `PeerElapsedTime` | `PeerClockTranslator` |
| wire | `PieceEncoder` | `CatalogPieceEncoder` |
| wire | `Plain` | `StatelessValueCodec` |
| wire | `PlainCodec` | `StatelessFrameCodec` |
| wire | `PositionTimes` | `LogPositionTimes` |
| wire | `Proof` | `EntryProof` |
| wire | `Proportion` | `ProportionalLimit` |
| wire | `StoredCut` | `StoredQueryDecomposition` |
| wire | `TailRequests` | `TailSendState` |
| wire | `TrailFormat` | `SealDigestHistoryCodec` |
| wire | `ValuesAbove` | `CountAboveBucket` |
| wire | `Votes` | `VoterState` |
| wire.codec | `Amounts` | `SumModel` |
| wire.codec | `CellListing` | `TableCellBuffer` |
| wire.codec | `ChainEnd` | `ChainCoder` |
| wire.codec | `Chances` | `DirectBitModel` |
| wire.codec | `Coder` | `RangeCoder` |
| wire.codec | `Echoes` | `LastValueCache` |
| wire.codec | `Exposure` | `TrafficVolume` |
| wire.codec | `Fields` | `FieldCoder` |
| wire.codec | `Forecast` | `ForecastCoder` |
| wire.codec | `Frequencies` | `SymbolFrequencies` |
| wire.codec | `Kind` | `ForecastValueKind` |
| wire.codec | `Lane` | `TableCodingModel` |
| wire.codec | `LargeSums` | `LargeSumCoder` |
| wire.codec | `Letters` | `NameByteModel` |
| wire.codec | `ListedKeys` | `KeyPresenceCoder` |
| wire.codec | `Measure` | `MeasureModel` |
| wire.codec | `Memory` | `ModelMemory` |
| wire.codec | `Names` | `NameDictionary` |
| wire.codec | `Newcomers` | `NewKeyCoder` |
| wire.codec | `Occasion` | `TableContext` |
| wire.codec | `Odds` | `HashedBitModel` |
| wire.codec | `Outline` | `ReportOutline` |
| wire.codec | `Outlines` | `OutlineCoder` |
| wire.codec | `PeerExposure` | `SharedTrafficVolume` |
| wire.codec | `Priors` | `SymbolPriors` |
| wire.codec | `Rates` | `CountModel` |
| wire.codec | `Regime` | `BlockKind` |
| wire.codec | `Regimes` | `BlockKindChooser` |
| wire.codec | `Roster` | `KnownKeys` |
| wire.codec | `Scales` | `ScaleChooser` |
| wire.codec | `Shares` | `FilteredCountModel` |
| wire.codec | `Speller` | `NewNameCoder` |
| wire.codec | `Splits` | `SplitCoder` |
| wire.codec | `Spread` | `VarianceCorrection` |
| wire.codec | `Statuses` | `StatusCoder` |
| wire.codec | `Steps` | `ValueQuantizer` |
| wire.codec | `TableDraft` | `TableEncodingChoices` |
| wire.codec | `TimeSteps` | `TimeSlicedBlock` |
| wire.codec | `Views` | `ViewCoder` |
| wire.pages | `ByteEntropy` | `ByteEntropyCoder` |
| wire.pages | `PageWords` | `KeyWordFrequencies` |
| wire.vote | `Claims` | `FinalWindowClaims` |
| wire.vote | `Frontier` | `FinalsFrontier` |
| wire.vote | `LogMark` | `SealDigest` |
| wire.vote | `LogTrail` | `SealDigestHistory` |

After all of these, a second model described 53 of 60 other classes rightly, three of them narrowly. The aim was 54.
The seven that it misread were then renamed. The new names have not been tried on a reader.

| package | old | new |
| --- | --- | --- |
| app.cli | `AuthorityCommand` | `CertificateAuthorityCommand` |
| cube.aggregate | `ProjectedGroupColumns` | `ComputedColumnTable` |
| hub.catalog | `CatalogQuorum` | `CatalogUpToDateCheck` |
| outer.cut | `ValueTrendAnalyzer` | `MonotonicityAnalyzer` |
| site.log.state | `FactsFromHubs` | `HubCheckResults` |
| sql | `Operator` | `ArithmeticOperator` |
| wire | `KeptFrom` | `AddedFieldStartTimes` |
