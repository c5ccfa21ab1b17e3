package skycube.site.log.state;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.PositionedBatch;
import skycube.cube.Span;
import skycube.site.Lease;
import skycube.site.LeaseRequest;
import skycube.site.RetentionHorizon;
import skycube.site.SiteLog;
import skycube.site.SiteLog.Attempt;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.LeaseReceipt;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteLog.Trouble;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.FormatVersions;
import skycube.wire.LogHistory;
import skycube.wire.SettingHistory;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.VoterState;
import skycube.wire.vote.SealDigest;

/**
 * The state machine that Raft replicates. The same commands in the same order give the same positions, receipts and
 * stored records on every node. Position 1 is always a seal, so every receipt has a sealed time. Not safe for several
 * threads.
 */
public final class LogState {
    private static final int FIRST_VERSION_WITH_MARKS = 5;
    private static final int FIRST_VERSION_WITH_NAME_DIGESTS = 6;
    private static final int FIRST_VERSION_WITH_FLEET_NEWS = 8;
    private static final int FIRST_VERSION_WITH_VOTES = 10;
    private static final int FIRST_VERSION_WITH_LEASES = 10;
    private static final long RETRY_WITHIN_MILLIS_IN_FORMAT_8 = 600_000;

    /** A field is said to be kept from this much later, since a producer's clock may be a little ahead of the site's. */
    private static final long SPREAD_MILLIS = 2_000;

    private static final Refusal BEGINNING = new Refusal(Trouble.UNAVAILABLE, "the site's log is only just beginning");
    private static final Refusal NO_ROOM_FOR_LEASE = new Refusal(
            Trouble.OVERLOADED,
            "the site has " + Leases.MAX_LEASES
                    + " leases, and no room for another; end those of servers that are gone");

    private final RecordWriter recordWriter;
    private final ProducerDeduplicationTable producers = new ProducerDeduplicationTable();
    private final ClientFingerprintTable fingerprints = new ClientFingerprintTable();
    private final LogDigests digests = new LogDigests();
    private VoterState votes = new VoterState();
    private final Leases leases = new Leases(this::hasRulesOfFormat9);
    private final RecentBodyDigests bodies = new RecentBodyDigests(
            () -> hasRulesOfFormat9() ? Attempt.RETRY_WITHIN_MILLIS : RETRY_WITHIN_MILLIS_IN_FORMAT_8);
    /** The leases that cannot get past the start of the drain. A checkpoint leaves them out, since their producers try again. */
    private final Set<String> refusedByDrain = new HashSet<>();

    private SiteLog.@Nullable Listener listener;
    private Catalog catalog = Catalog.EMPTY;
    private HubCheckResults hubCheckResults = HubCheckResults.NONE;
    private LogHistory history = LogHistory.EMPTY;
    private long epochTerm;
    private SiteSettings settings = SiteSettings.INITIAL;
    private SettingHistory settingHistory = SettingHistory.EMPTY;
    private long position;
    private long sealedBefore;
    private boolean isPuttingOffRecords;

    public LogState(RecordWriter recordWriter) {
        this.recordWriter = recordWriter;
    }

    /** Resets the listener to the present position, and from now on tells it of each batch and seal. */
    public void announceTo(SiteLog.Listener newListener) {
        listener = newListener;
        newListener.onSilence(leases.silence());
        newListener.onReset(position, sealedBefore);
    }

    /** Only a {@link Command.Save} and a {@link Command.ChangeLease} have an outcome. */
    public Optional<Outcome> apply(Command command) {
        switch (command) {
            case Command.Save(Submission submission, byte[] encoded) -> {
                return Optional.of(saveAndRenew(submission, encoded));
            }
            case Command.ChangeLease(LeaseRequest request) -> {
                return Optional.of(changeLease(request));
            }
            case Command.NoteServing(long clockMillis) -> {
                leases.onServing(clockMillis, settings.producerWaitMillis());
                announceSilence();
            }
            case Command.Seal(long before, long keepFrom, long neededFrom) -> seal(before, keepFrom, neededFrom);
            case Command.Expire(long asOf, long keepFrom, long neededFrom) -> expire(asOf, keepFrom, neededFrom);
            case Command.Remember(List<SignedEntry> entries, long clockMillis) -> remember(entries, clockMillis);
            case Command.Forget(List<Long> digests) -> catalog = catalog.without(digests);
            case Command.NoteFleetNews(HubCheckResults hubChecks) -> note(hubChecks);
            case Command.Vote(var request) -> vote(request);
            case Command.BeginEpoch epoch -> begin(epoch);
            case Command.Configure(SiteSettings changes) -> configure(settings.with(changes));
        }
        return Optional.empty();
    }

    /** Call it after the commands of each entry. */
    public void endEntry() {
        recordWriter.flush();
    }

    /** Applies a {@link Command.Vote}. */
    public VoteReply vote(VoteRequest request) {
        return switch (request) {
            case VoteRequest.ReadLog read -> digests.answer(read);
            case VoteRequest.Drain(long id, Span span) -> {
                hubCheckResults =
                        catalog.fleet().filter(Feature.CLOSING_DRAINS::isOnIn).isPresent()
                                ? hubCheckResults.replacing(drain().askedFor(span, sealedBefore))
                                : hubCheckResults.with(SiteDrain.until(span.end()));
                yield new VoteReply.Drained(
                        id, Arrays.stream(recordWriter.slices(span)).boxed().toList());
            }
            // Only a node has a clock, so the leader replies in the log's place.
            case VoteRequest.TellTime(long id) -> new VoteReply.OwnTime(id, id);
            default -> votes.apply(request, catalog.fleet());
        };
    }

    /** See {@link VoterState#retirementsProposedAfter}. */
    public Map<String, Long> proposedRetirements() {
        return catalog.fleet().map(votes::retirementsProposedAfter).orElse(Map.of());
    }

    /** Any thread may ask. */
    public SealDigest newestMark() {
        return digests.newest();
    }

    public long position() {
        return position;
    }

    /** Zero before the first seal. */
    public long sealedBefore() {
        return sealedBefore;
    }

    /**
     * Whether a batch has been refused that must wait for the hubs' check of the log. The leader seals nothing then, or the batch would be
     * late. A checkpoint leaves this out: a new leader holds its seals for longer than the producer takes to try again.
     */
    public boolean isPuttingOffRecords() {
        return isPuttingOffRecords;
    }

    public int producerCount() {
        return producers.count();
    }

    public List<Lease> leases() {
        return leases.all();
    }

    public LeaseSummary leaseSummary() {
        return new LeaseSummary(
                leases.count(),
                leases.silence().present(),
                drain().isClosing(sealedBefore)
                        ? leases.sealLimitWithout(refusedByDrain, settings.latenessMillis())
                        : leases.sealLimit(settings.latenessMillis()),
                leases.runOutBefore());
    }

    public Catalog catalog() {
        return catalog;
    }

    public HubCheckResults hubCheckResults() {
        return hubCheckResults;
    }

    /** Returns the same object until an epoch begins. */
    public LogHistory history() {
        return history;
    }

    /** The Raft term in which the newest epoch began, or zero. */
    public long epochTerm() {
        return epochTerm;
    }

    public SiteSettings settings() {
        return settings;
    }

    public SettingHistory settingHistory() {
        return settingHistory;
    }

    /** Writes the whole state except the stored records. */
    public void write(ByteWriter out) {
        out.varint(position).varint(sealedBefore);
        settingHistory.write(settings.write(out));
        producers.write(out);
        SignedEntry.write(catalog.signedEntries(), out);
        history.write(out.varint(epochTerm));
        fingerprints.write(out);
        hubCheckResults.write(out);
        votes.write(out);
        digests.write(out);
        leases.write(out);
        bodies.write(out);
    }

    public static LogState read(ByteReader in, RecordWriter recordWriter) {
        return read(in, recordWriter, FormatVersions.CHECKPOINT.newest());
    }

    /** @param version one of {@link FormatVersions#CHECKPOINT} */
    public static LogState read(ByteReader in, RecordWriter recordWriter, int version) {
        var state = new LogState(recordWriter);
        state.position = in.varint();
        state.sealedBefore = in.varint();
        state.settings = state.settings.with(SiteSettings.read(in));
        state.settingHistory = SettingHistory.read(in);
        if (version < FIRST_VERSION_WITH_NAME_DIGESTS) {
            state.producers.readWholeReceipts(in);
        } else {
            state.producers.read(in);
        }
        state.catalog = Catalog.EMPTY.with(SignedEntry.read(in));
        state.epochTerm = in.varint();
        state.history = LogHistory.read(in);
        if (version >= FIRST_VERSION_WITH_MARKS) {
            state.fingerprints.read(in);
        }
        if (version >= FIRST_VERSION_WITH_FLEET_NEWS) {
            state.hubCheckResults = HubCheckResults.read(in);
        }
        if (version >= FIRST_VERSION_WITH_VOTES) {
            state.votes = VoterState.read(in);
            state.digests.read(in);
        }
        if (version >= FIRST_VERSION_WITH_LEASES) {
            state.leases.read(in);
            state.bodies.read(in);
        }
        return state;
    }

    /** Nodes of two releases must apply an entry alike, so a rule changes only with the fleet's format. A new log has the newest. */
    private boolean hasRulesOfFormat9() {
        return catalog.fleet().map(Feature.LOG_RULES_OF_FORMAT_9::isOnIn).orElse(true);
    }

    private void remember(List<SignedEntry> entries, long clockMillis) {
        catalog = catalog.with(entries);
        catalog.fleet()
                .ifPresent(fleet ->
                        hubCheckResults = hubCheckResults.keeping(fleet.schema(), clockMillis + SPREAD_MILLIS));
    }

    /** The initial settings were never in force if they are replaced before the first seal. */
    private void configure(SiteSettings next) {
        if (position > 0) {
            settingHistory = settingHistory.after(settings.byName(), next.byName());
        }
        settings = next;
    }

    private void begin(Command.BeginEpoch epoch) {
        if (epoch.term() > epochTerm) {
            boolean lossAccepted = RaftTermEncoding.isLossAcceptedBetween(epochTerm, epoch.term());
            history = history.with(new LogHistory.Epoch(
                    epoch.id(), position, sealedBefore, epoch.startMillis(), lossAccepted, epoch.folders()));
            epochTerm = epoch.term();
            digests.onEpoch(history.newest());
            if (epoch.endsSegment()) {
                recordWriter.endSegment();
            }
        }
    }

    private Outcome changeLease(LeaseRequest request) {
        return refusalOf(request).orElseGet(() -> {
            leases.apply(request, sealedBefore + settings.latenessMillis());
            String producer = request.producer();
            Lease lease = leases.of(producer).orElse(null);
            // As with a batch, a producer that has lost its state asks for its newest number by giving the oldest.
            boolean asks = lease == null && request.equals(new LeaseRequest.GiveBack(producer, 0));
            return asks && leases.newestSequence(producer) > 0
                    ? new Conflict(leases.newestSequence(producer))
                    : new LeaseReceipt(lease, leases.knows(producer), sealedBefore);
        });
    }

    /** Says why the log cannot take a batch or the lease request. Empty if it can. */
    private Optional<Outcome> refusalOf(@Nullable LeaseRequest request) {
        if (position == 0) {
            return Optional.of(BEGINNING);
        }
        return request instanceof LeaseRequest.Renew && !leases.hasRoomFor(request.producer())
                ? Optional.of(NO_ROOM_FOR_LEASE)
                : Optional.empty();
    }

    private Outcome saveAndRenew(Submission submission, byte[] encoded) {
        Outcome outcome = refusalOf(submission.renewal())
                .or(() -> recall(submission))
                .or(() -> refusalWhileDrained(submission))
                .or(() -> refusalOfOldRecords(submission.batch()))
                .orElseGet(() -> submission.batch().size() == 0 ? takeEmpty(submission) : save(submission, encoded));
        if (outcome instanceof Receipt && submission.renewal() instanceof LeaseRequest renewal) {
            leases.apply(renewal, sealedBefore + settings.latenessMillis());
        }
        return outcome;
    }

    private SiteDrain drain() {
        return hubCheckResults.drain();
    }

    private Optional<Refusal> refusalWhileDrained(Submission submission) {
        Optional<String> reason = drain().refusalOf(submission.batch(), sealedBefore);
        if (reason.isPresent() && drain().isClosing(sealedBefore)) {
            hubCheckResults = hubCheckResults.replacing(drain().afterRefusal());
            if (submission.sender() instanceof Sender sender
                    && leases.of(sender.producer()).isPresent()) {
                refusedByDrain.add(sender.producer());
            }
        }
        return reason.map(why -> new Refusal(Trouble.UNAVAILABLE, why));
    }

    private Optional<Refusal> refusalOfOldRecords(Batch batch) {
        Optional<Refusal> refusal = hubCheckResults.copyCheck().refusalOf(batch, putsOffBefore());
        isPuttingOffRecords |= refusal.isPresent() && putsOffBefore() > 0;
        return refusal;
    }

    private void note(HubCheckResults hubChecks) {
        long putOffBefore = putsOffBefore();
        hubCheckResults = hubCheckResults.with(hubChecks);
        isPuttingOffRecords &= putsOffBefore() >= putOffBefore;
    }

    private long putsOffBefore() {
        return hubCheckResults.copyCheck().putsOffBefore(hubCheckResults.uncheckedStarts(history, catalog));
    }

    private Optional<Outcome> recall(Submission submission) {
        if (submission.sender() instanceof Sender sender) {
            return producers.recall(sender);
        }
        return Optional.ofNullable(submission.attempt()).flatMap(attempt -> bodies.recall(attempt, submission));
    }

    /** A batch without records takes no position, and its number stays free. */
    private Outcome takeEmpty(Submission submission) {
        if (submission.sender() instanceof Sender sender && sender.isMark()) {
            long nowMillis = Math.max(sealedBefore, submission.context().clockMillis());
            if (fingerprints.take(sender, nowMillis).orElse(null) instanceof Conflict conflict) {
                return conflict;
            }
        }
        return new Receipt(position, 0, 0, sealedBefore, submission.rejected(), submission.rejectedCount());
    }

    private Outcome save(Submission submission, byte[] encoded) {
        Sender sender = submission.sender();
        Batch batch = submission.batch();
        var receipt = new Receipt(
                position + 1,
                batch.size(),
                late(batch),
                sealedBefore,
                submission.rejected(),
                submission.rejectedCount());
        if (sender != null && !producers.tryRecord(sender, receipt, submission.context())) {
            return new Refusal(
                    Trouble.OVERLOADED,
                    "the site remembers " + ProducerDeduplicationTable.MAX_NAMES
                            + " producers, each for 8 days, and has no room for a new name; use one that it knows, or wait");
        }
        if (submission.attempt() instanceof Attempt attempt) {
            bodies.record(attempt, receipt, submission.context().clockMillis());
        }
        var booked = new PositionedBatch(++position, sealedBefore, batch);
        recordWriter.add(booked, encoded);
        digests.onBatch(batch, encoded);
        if (listener != null) {
            listener.onBatch(booked);
        }
        return receipt;
    }

    private int late(Batch batch) {
        int late = 0;
        for (int record = 0; record < batch.size(); record++) {
            late += batch.times()[record] < sealedBefore ? 1 : 0;
        }
        return late;
    }

    private void expire(long asOf, long keepFrom, long neededFrom) {
        if (position > 0) {
            recordWriter.seal(
                    position,
                    sealedBefore,
                    recordWriter
                            .horizon()
                            .afterSeal(asOf, Math.min(keepFrom, sealedBefore), neededFrom, settings.retention()));
        }
    }

    private void announceSilence() {
        if (listener != null) {
            listener.onSilence(leases.silence());
        }
    }

    /** The leader may not have known of a lease when it proposed the seal, so the limit is applied here. No lease holds a drain. */
    private void seal(long proposed, long keepFrom, long neededFrom) {
        long before = Math.min(proposed, Math.max(leases.sealLimit(settings.latenessMillis()), drain().until()));
        if (before <= sealedBefore) {
            return;
        }
        leases.onSealed(
                new Span(sealedBefore, before), settings.latenessMillis(), before <= drain().marksBefore() ? 1 : 0);
        if (!drain().isClosing(before)) {
            refusedByDrain.clear();
        }
        announceSilence();
        sealedBefore = before;
        bodies.forgetOld(before);
        producers.forgetSilent(before);
        fingerprints.forgetOld(before);
        RetentionHorizon horizon = recordWriter
                .horizon()
                .afterSeal(before, Math.min(keepFrom, before), Math.min(neededFrom, before), settings.retention());
        recordWriter.seal(++position, before, horizon);
        digests.onSeal(before, recordWriter.keptFrom());
        if (listener != null) {
            listener.onSeal(position, before);
        }
    }
}
