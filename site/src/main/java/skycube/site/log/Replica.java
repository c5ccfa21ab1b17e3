package skycube.site.log;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.cube.CorruptException;
import skycube.cube.Schema;
import skycube.site.Lease;
import skycube.site.SiteLog;
import skycube.site.log.raft.EntryId;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.LeaseSummary;
import skycube.site.log.state.LogState;
import skycube.site.log.state.OutcomeCodec;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.store.Checkpoint;
import skycube.site.log.store.CheckpointFile;
import skycube.wire.Catalog;
import skycube.wire.ControlMessageCodec;
import skycube.wire.LogHistory;
import skycube.wire.SettingHistory;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** This node's copy of the replicated state. Entries are applied under its lock; the summaries need none. */
final class Replica {
    /** What other threads may know without waiting for the listener. */
    record Summary(
            EntryId applied,
            long position,
            long sealedBefore,
            Catalog catalog,
            Map<String, Long> proposedRetirements,
            HubCheckResults hubCheckResults,
            LogHistory history,
            long epochTerm,
            SiteSettings settings,
            SettingHistory settingHistory,
            long appliedBytes) {
        AppliedLogEnd logEnd() {
            return AppliedLogEnd.of(history, position);
        }

        Optional<String> drain() {
            return hubCheckResults.drain().whyNoBatchIsSaved(sealedBefore);
        }
    }

    record Capture(EntryId entry, CheckpointFile.Draft draft) {}

    static final SiteLog.Refusal NO_EPOCH =
            new SiteLog.Refusal(SiteLog.Trouble.UNAVAILABLE, "the leader has only just been elected");

    private final Schema schema;
    private final BiConsumer<String, Batch> onNamedBatch;
    private final LongConsumer onEpoch;
    private volatile LongConsumer onFleetTime = _ -> {};
    private RaftEntries entries = new RaftEntries();

    /** Null before the first checkpoint is loaded, and after a failure has left an entry half applied. */
    private @Nullable LogState state;

    private volatile Summary summary = new Summary(
            EntryId.NONE,
            0,
            0,
            Catalog.EMPTY,
            Map.of(),
            HubCheckResults.NONE,
            LogHistory.EMPTY,
            0,
            SiteSettings.INITIAL,
            SettingHistory.EMPTY,
            0);

    private final Semaphore changes = new Semaphore(0);
    private volatile int producerCount;
    private volatile boolean isPuttingOffRecords;
    private volatile Supplier<SealDigest> newestMark = () -> SealDigest.NONE;
    private volatile LeaseSummary leaseSummary = LeaseSummary.NONE;

    /** @param onEpoch is told the sealed time at which each epoch begins */
    Replica(Schema schema, BiConsumer<String, Batch> onNamedBatch, LongConsumer onEpoch) {
        this.onEpoch = onEpoch;
        this.schema = schema;
        this.onNamedBatch = onNamedBatch;
    }

    /** The listener gets the time of each {@link VoteRequest.TellTime}. */
    void tellFleetTimeTo(LongConsumer listener) {
        onFleetTime = listener;
    }

    Summary summary() {
        return summary;
    }

    /** It waits for the entry that is being applied. */
    synchronized Summary summaryAfterEntry() {
        return summary;
    }

    /** See {@link ReplicatedLog#awaitChange}. */
    void awaitChange(Duration patience) throws InterruptedException {
        var _ = changes.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS);
        changes.drainPermits();
    }

    /** Unlike the summary, it has a seal before the listener hears of it. */
    SealDigest newestMark() {
        return newestMark.get();
    }

    /** See {@link LogState#isPuttingOffRecords}. */
    boolean isPuttingOffRecords() {
        return isPuttingOffRecords;
    }

    int producerCount() {
        return producerCount;
    }

    LeaseSummary leaseSummary() {
        return leaseSummary;
    }

    /** It waits for the entry that is being applied. */
    synchronized List<Lease> leases() {
        return state == null ? List.of() : state.leases();
    }

    /** The listener hears nothing more until {@link #announceTo}. */
    synchronized void reset(Checkpoint checkpoint) {
        state = checkpoint.state();
        newestMark = state::newestMark;
        entries = new RaftEntries();
        publish(new EntryId(checkpoint.term(), checkpoint.index()), state, 0);
    }

    synchronized void announceTo(SiteLog.Listener listener) {
        if (state != null) {
            state.announceTo(listener);
        }
    }

    synchronized byte[] apply(EntryId id, byte[] entry) {
        LogState applying = requireNonNull(state);
        state = null;
        var outcomes = new ArrayList<byte[]>();
        for (Command command : decode(id, entry)) {
            // Only the leader that began an epoch may write in it, or two forks of the log could share the epoch.
            long commandTerm = command instanceof Command.BeginEpoch epoch ? epoch.term() : applying.epochTerm();
            if (command instanceof Command.Vote(var request)) {
                if (request instanceof VoteRequest.TellTime(long time)) {
                    onFleetTime.accept(time);
                }
                outcomes.add(
                        commandTerm == id.term() ? ControlMessageCodec.encode(applying.vote(request)) : new byte[0]);
                continue;
            }
            Optional<SiteLog.Outcome> outcome =
                    commandTerm == id.term() ? applying.apply(command) : Optional.of(NO_EPOCH);
            if (applying.history() != summary.history()) {
                onEpoch.accept(applying.sealedBefore());
                // The epoch is known before the listener hears of any position in it.
                publish(summary.applied(), applying, 0);
            }
            outcomes.add(outcome.map(OutcomeCodec::encode).orElse(new byte[0]));
            // A batch that is refused says nothing of how far its producer has got, and a lease says it exactly.
            if (outcome.filter(SiteLog.Receipt.class::isInstance).isPresent()
                    && command instanceof Command.Save save
                    && save.submission().sender() instanceof SiteLog.Sender sender
                    && save.submission().renewal() == null
                    && !sender.isMark()) {
                onNamedBatch.accept(sender.producer(), save.submission().batch());
            }
        }
        applying.endEntry();
        state = applying;
        publish(id, applying, entry.length);
        return RaftEntries.join(outcomes);
    }

    synchronized void skip(EntryId id) {
        publish(id, requireNonNull(state), 0);
    }

    /** Empty while the state is not whole. */
    synchronized Optional<Capture> capture(CheckpointFile file) {
        EntryId entry = summary.applied();
        return state == null || !entries.isBetweenParcels()
                ? Optional.empty()
                : Optional.of(new Capture(entry, file.draft(entry.term(), entry.index(), state)));
    }

    /** The leader could read whatever it proposed, and the entry has passed its checksum. */
    private List<Command> decode(EntryId id, byte[] entry) {
        try {
            return entries.add(entry).stream()
                    .map(bytes -> CommandCodec.decode(schema, bytes))
                    .toList();
        } catch (CorruptException e) {
            throw new CorruptException(
                    ("entry %d of the site's log cannot be read (%s). A newer release of Skycube has probably written it."
                                    + " It may hold records, so it is not skipped: start this node with the release that the leader runs")
                            .formatted(id.index(), e.getMessage()),
                    e);
        }
    }

    private void publish(EntryId applied, LogState from, int bytes) {
        producerCount = from.producerCount();
        isPuttingOffRecords = from.isPuttingOffRecords();
        leaseSummary = from.leaseSummary();
        Summary before = summary;
        summary = new Summary(
                applied,
                from.position(),
                from.sealedBefore(),
                from.catalog(),
                from.proposedRetirements(),
                from.hubCheckResults(),
                from.history(),
                from.epochTerm(),
                from.settings(),
                from.settingHistory(),
                summary.appliedBytes() + bytes);
        if (summary.catalog() != before.catalog()
                || summary.hubCheckResults() != before.hubCheckResults()
                || summary.epochTerm() != before.epochTerm()
                || summary.sealedBefore() != before.sealedBefore()) {
            changes.release();
        }
    }
}
