package skycube.site.ingest;

import java.io.InputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Schema;
import skycube.formats.LineFormat;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog.Conflict;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Sender;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteSchema;
import skycube.site.SiteTime;
import skycube.wire.Catalog;

/**
 * Parses the bodies that one node receives, each on its caller's thread, and appends them to the log. Safe for any
 * thread.
 */
public final class IngestService {
    /** The log pauses 100 ms before it calls a batch outdated, so a node has about a second to catch up. Then the sender gets 503. */
    private static final int MAX_PARSES = 10;

    /**
     * A producer's name for itself, and its number for this batch.
     *
     * @param sentThrough present if the batch takes or renews the producer's lease
     */
    public record Sequence(String producer, long number, OptionalLong sentThrough) {
        public Sequence(String producer, long number) {
            this(producer, number, OptionalLong.empty());
        }
    }

    /**
     * @param peer where it came from, to show beside its lease, or beside its bad lines if it has no {@code sequence}
     * @param unnamed recognises a retry if it has no {@code sequence}
     */
    public record Request(
            InputStream body,
            Format format,
            LineSyntax syntax,
            BodyCompression encoding,
            @Nullable Sequence sequence,
            String peer,
            @Nullable UnsequencedRequest unnamed) {
        public Request(
                InputStream body, Format format, BodyCompression encoding, @Nullable Sequence sequence, String peer) {
            this(body, format, LineSyntax.STRICT, encoding, sequence, peer, null);
        }

        String source() {
            return sequence == null ? peer : sequence.producer();
        }
    }

    /** Counts since the node started. A batch that is sent again counts again. */
    public record Stats(
            long decodedBytes, long savedRecords, long lateRecords, long uncountedRecords, long heldBytes) {}

    private final SiteSchema siteSchema;
    private final Supplier<SiteTime> clock;
    private final Function<Submission, CompletableFuture<Outcome>> log;
    private final RequestMemoryBudget memoryBudget;
    private final LineReaderPool readers = new LineReaderPool();
    private final RejectedLines rejectedLines = new RejectedLines();
    private final LongAdder decodedBytes = new LongAdder();
    private final LongAdder savedRecords = new LongAdder();
    private final LongAdder lateRecords = new LongAdder();
    private final LongAdder uncountedRecords = new LongAdder();

    /**
     * @param log see {@link skycube.site.SiteLog#append}
     * @param memoryBytes how much all requests together may hold
     */
    public IngestService(
            SiteSchema schema,
            Supplier<SiteTime> clock,
            Function<Submission, CompletableFuture<Outcome>> log,
            long memoryBytes) {
        this.siteSchema = schema;
        this.clock = clock;
        this.log = log;
        this.memoryBudget = new RequestMemoryBudget(memoryBytes);
    }

    /** For a schema that does not grow. */
    public IngestService(
            Schema schema,
            Supplier<SiteTime> clock,
            Function<Submission, CompletableFuture<Outcome>> log,
            long memoryBytes) {
        this(new SiteSchema(schema, () -> Catalog.EMPTY), clock, log, memoryBytes);
    }

    /** Blocks until the outcome is known. A receipt that saved nothing means that no line was good. */
    public Outcome take(Request request) throws BodyException {
        try (var share = memoryBudget.new Share()) {
            share.growFor(0);
            LineFormat mapping = request.syntax().mapping();
            if (mapping != null && !mapping.headers().isEmpty()) {
                Outcome mark = reordering().askFor(request.source());
                if (mayPass(mark)) {
                    return mark;
                }
                mapping = mark instanceof Conflict ? mapping.withUnknownColumns() : mapping;
            }
            var body = new RequestBody(request, mapping, share, readers);
            for (int parses = 1; ; parses++) {
                SiteTime now = clock.get();
                Schema schema = siteSchema.get();
                ParsedBody parsed = body.parse(schema, now);
                if (body.contradictsOwnNames()
                        && reordering().add(request.source()) instanceof Refusal refusal
                        && mayPass(refusal)) {
                    return refusal;
                }
                Outcome outcome = save(request, submissionOf(request, parsed, body.hash(), schema, now), body.hash());
                if (!outcome.equals(Refusal.OUTDATED) || parses == MAX_PARSES) {
                    decodedBytes.add(body.decodedLength());
                    rejectedLines.add(parsed, request.source(), now.millis());
                    return switch (outcome) {
                        case Receipt receipt -> finish(request, receipt, body, parsed);
                        case Conflict conflict -> withBadLinesOf(request, body, conflict);
                        default -> outcome;
                    };
                }
            }
        }
    }

    public Schema schema() {
        return siteSchema.get();
    }

    public RejectedLines rejectedLines() {
        return rejectedLines;
    }

    public Stats stats() {
        return new Stats(
                decodedBytes.sum(),
                savedRecords.sum(),
                lateRecords.sum(),
                uncountedRecords.sum(),
                memoryBudget.heldBytes());
    }

    private ReorderingSenders reordering() {
        return new ReorderingSenders(log, siteSchema, clock.get().millis());
    }

    /** A site that is out of service still recognises a batch that it has saved. */
    private static boolean mayPass(Outcome outcome) {
        return outcome instanceof Refusal refusal && refusal.trouble().isPassing();
    }

    /** A body without a good line will be mended and sent again, so it says nothing of how far its producer has sent. */
    private Submission submissionOf(Request request, ParsedBody parsed, long hash, Schema schema, SiteTime now) {
        Sequence sequence = request.sequence();
        Sender sender = sequence == null ? null : new Sender(sequence.producer(), sequence.number(), hash);
        Format format = request.format() == Format.BINARY ? Format.NDJSON : request.format();
        var context = new ParseContext(now.millis(), format.ordinal(), siteSchema.fieldsGainedIn(schema));
        return new Submission(sender, parsed.batch(), parsed.rejections(), parsed.badLineCount(), context)
                .withRenewal(parsed.batch().size() == 0 && parsed.badLineCount() > 0 ? null : renewalOf(request, now));
    }

    private Outcome save(Request request, Submission submission, long hash) {
        // A named producer may be repeating a batch whose times have since grown too old. Only the log can tell.
        if (submission.batch().size() == 0 && submission.sender() == null) {
            return new Receipt(0, 0, 0, 0, submission.rejected(), submission.rejectedCount());
        }
        return request.unnamed() instanceof UnsequencedRequest unnamed
                ? unnamed.save(submission, hash, clock.get().millis(), log)
                : log.apply(submission).join();
    }

    private Receipt finish(Request request, Receipt receipt, RequestBody body, ParsedBody parsed) throws BodyException {
        if (request.format() == Format.BINARY && (receipt.rejectedCount() > 0 || receipt.parseAgainIn() != null)) {
            throw BinaryBody.refusal("it was saved before, without some of them");
        }
        savedRecords.add(receipt.saved());
        lateRecords.add(receipt.late());
        uncountedRecords.add(receipt.uncounted());
        return request.sequence() == null ? receipt : withAllBadLines(receipt, body, parsed);
    }

    private static LeaseRequest.@Nullable Renew renewalOf(Request request, SiteTime now) {
        return request.sequence() instanceof Sequence(String producer, long number, OptionalLong sentThrough)
                        && sentThrough.isPresent()
                ? new LeaseRequest.Renew(producer, number, sentThrough.getAsLong(), request.peer(), now.millis())
                : null;
    }

    /** A named producer may keep its bad lines, so it is told where they all are, also when it repeats a batch. */
    private Receipt withAllBadLines(Receipt receipt, RequestBody body, ParsedBody parsedNow) throws BodyException {
        if (receipt.parseAgainIn() == null && receipt.rejected().size() == receipt.rejectedCount()) {
            return receipt;
        }
        ParsedBody parsed = receipt.parseAgainIn() instanceof ParseContext first
                ? parseAgain(body, first, receipt.saved())
                : parsedNow;
        return withBadLinesOf(parsed, receipt);
    }

    /** A producer whose source has lost part of a saved batch cannot repeat it, and must still learn which of the other lines were bad. */
    private Conflict withBadLinesOf(Request request, RequestBody body, Conflict conflict) throws BodyException {
        Format format = request.format();
        if (format == Format.BINARY
                || request.syntax().mapping() != null
                || !(conflict.ofSameNumber() instanceof Receipt saved
                        && saved.parseAgainIn() instanceof ParseContext first)) {
            return new Conflict(conflict.newestSequence());
        }
        SiteTime then = timeOf(first).rejectingFrom(clock.get().rejectsFrom());
        ParsedBody parsed =
                body.parseAsSaved(format, siteSchema.afterGaining(first.gainedFields()), then, Integer.MAX_VALUE);
        if (parsed.batch().size() > saved.saved() || parsed.badLineCount() > saved.rejectedCount()) {
            return new Conflict(conflict.newestSequence()); // It is no part of that batch.
        }
        return new Conflict(
                conflict.newestSequence(),
                withBadLinesOf(parsed, new Receipt(0, 0, 0, 0, List.of(), parsed.badLineCount())));
    }

    private static Receipt withBadLinesOf(ParsedBody parsed, Receipt receipt) {
        return receipt.withRejected(
                parsed.rejections(), parsed.badLineCount() > ParsedBody.MAX_LISTED ? parsed.badRanges() : List.of());
    }

    /** The log has recognised the body by its hash, so this gives the bad lines that the first receipt listed. */
    private ParsedBody parseAgain(RequestBody body, ParseContext first, int saved) throws BodyException {
        return body.parseAsSaved(
                Format.values()[first.format()], siteSchema.afterGaining(first.gainedFields()), timeOf(first), saved);
    }

    private SiteTime timeOf(ParseContext first) {
        long rejectsBefore = clock.get().rejectsBefore();
        // A batch from before the site went back to old folders lost no line for that.
        return SiteTime.exactly(first.clockMillis())
                .rejectingBefore(first.clockMillis() >= rejectsBefore ? rejectsBefore : 0);
    }
}
