package skycube.site.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.cube.Schema;
import skycube.site.LeaseRequest;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.ParseContext;
import skycube.site.SiteLog.Receipt;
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
    private static final int MAX_IDLE_READERS = 8;
    /** A reader keeps the arrays of its largest batch, so one that has read more than this is not kept. */
    private static final int MAX_RETAINED_BYTES = 2 << 20;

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
    }

    /** Counts since the node started. A batch that is sent again counts again. */
    public record Stats(
            long decodedBytes, long savedRecords, long lateRecords, long uncountedRecords, long heldBytes) {}

    /** @param copy empty unless the producer has a name */
    private record ReadBody(
            Submission submission, ParsedBody parsed, long hash, BodyCopyingStream copy, LineSyntax syntax) {}

    private record IdleReader(Schema schema, NdjsonReader reader) {}

    private final SiteSchema siteSchema;
    private final Supplier<SiteTime> clock;
    private final Function<Submission, CompletableFuture<Outcome>> log;
    private final RequestMemoryBudget memoryBudget;
    private final Queue<IdleReader> idleReaders = new ArrayBlockingQueue<>(MAX_IDLE_READERS);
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
            ReadBody body = read(request, share);
            Submission submission = body.submission();
            // A named producer may be repeating a batch whose times have since grown too old. Only the log can tell.
            if (submission.batch().size() == 0 && submission.sender() == null) {
                return new Receipt(0, 0, 0, 0, submission.rejected(), submission.rejectedCount());
            }
            Outcome outcome = request.unnamed() instanceof UnsequencedRequest unnamed
                    ? unnamed.save(submission, body.hash(), clock.get().millis(), log)
                    : log.apply(submission).join();
            if (outcome instanceof Receipt receipt) {
                if (request.format() == Format.BINARY
                        && (receipt.rejectedCount() > 0 || receipt.parseAgainIn() != null)) {
                    throw BinaryBody.refusal("it was saved before, without some of them");
                }
                savedRecords.add(receipt.saved());
                lateRecords.add(receipt.late());
                uncountedRecords.add(receipt.uncounted());
                return submission.sender() == null ? receipt : withAllBadLines(receipt, body, share);
            }
            return outcome;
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

    private ReadBody read(Request request, RequestMemoryBudget.Share share) throws BodyException {
        try (var body = new DecodedBody(
                request.body(), request.encoding(), request.format().maxBytes(), share)) {
            SiteTime now = clock.get();
            Schema schema = siteSchema.get();
            Sequence sequence = request.sequence();
            var copy = new BodyCopyingStream(body, share);
            BinaryBody binary =
                    request.format() == Format.BINARY ? BinaryBody.read(body.readAllBytes(), schema, now, share) : null;
            ParsedBody parsed = binary != null
                    ? new ParsedBody(binary.batch(), List.of(), 0, List.of())
                    : parse(sequence == null ? body : copy, request.format(), request.syntax(), schema, now, share);
            decodedBytes.add(body.length());
            rejectedLines.add(parsed, sequence == null ? request.peer() : sequence.producer(), now.millis());
            long hash = binary != null ? binary.hash() : body.hash();
            Sender sender = sequence == null ? null : new Sender(sequence.producer(), sequence.number(), hash);
            var context = new ParseContext(
                    now.millis(),
                    (binary != null ? Format.NDJSON : request.format()).ordinal(),
                    siteSchema.fieldsGainedIn(schema));
            var submission =
                    new Submission(sender, parsed.batch(), parsed.rejections(), parsed.badLineCount(), context);
            return new ReadBody(submission.withRenewal(renewalOf(request, now)), parsed, hash, copy, request.syntax());
        } catch (BodyException e) {
            throw e;
        } catch (IOException e) {
            throw new BodyException(BodyException.Reason.MALFORMED, "the body cannot be read: " + e.getMessage());
        }
    }

    private static LeaseRequest.@Nullable Renew renewalOf(Request request, SiteTime now) {
        return request.sequence() instanceof Sequence(String producer, long number, OptionalLong sentThrough)
                        && sentThrough.isPresent()
                ? new LeaseRequest.Renew(producer, number, sentThrough.getAsLong(), request.peer(), now.millis())
                : null;
    }

    /** A named producer may keep its bad lines, so it is told where they all are, also when it repeats a batch. */
    private Receipt withAllBadLines(Receipt receipt, ReadBody body, RequestMemoryBudget.Share share)
            throws BodyException {
        if (receipt.parseAgainIn() == null && receipt.rejected().size() == receipt.rejectedCount()) {
            return receipt;
        }
        ParsedBody parsed =
                receipt.parseAgainIn() instanceof ParseContext first ? parseAgain(body, first, share) : body.parsed();
        return receipt.withRejected(
                parsed.rejections(), parsed.badLineCount() > ParsedBody.MAX_LISTED ? parsed.badRanges() : List.of());
    }

    /** The log has recognised the body by its hash, so this gives the bad lines that the first receipt listed. */
    private ParsedBody parseAgain(ReadBody body, ParseContext first, RequestMemoryBudget.Share share)
            throws BodyException {
        long rejectsBefore = clock.get().rejectsBefore();
        Schema schema = siteSchema.afterGaining(first.gainedFields());
        try {
            // A batch from before the site went back to old folders lost no line for that.
            return parse(
                    body.copy().replay(),
                    Format.values()[first.format()],
                    body.syntax(),
                    schema,
                    SiteTime.exactly(first.clockMillis())
                            .rejectingBefore(first.clockMillis() >= rejectsBefore ? rejectsBefore : 0),
                    share);
        } catch (BodyException e) {
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException("a body that was saved cannot be parsed again", e);
        }
    }

    private ParsedBody parse(
            InputStream body,
            Format format,
            LineSyntax syntax,
            Schema schema,
            SiteTime now,
            RequestMemoryBudget.Share share)
            throws IOException {
        NdjsonReader reader =
                idleReaders.poll() instanceof IdleReader idle && idle.schema().equals(schema)
                        ? idle.reader()
                        : new NdjsonReader(schema);
        ParsedBody parsed = reader.read(format.toLines(body, () -> syntax.members(schema), share), syntax, now);
        if (syntax.mapping() != null || format.maxBytes() > DecodedBody.MAX_BYTES) {
            // Its records can be larger than a body of strict lines, which is what the log has room for.
            DecodedBody.requireAtMost(DecodedBody.MAX_BYTES, parsed.batch().memoryBytes());
        }
        if (parsed.batch().memoryBytes() <= MAX_RETAINED_BYTES) {
            idleReaders.offer(new IdleReader(schema, reader));
        }
        return parsed;
    }
}
