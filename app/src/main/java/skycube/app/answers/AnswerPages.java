package skycube.app.answers;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skycube.app.Clock;
import skycube.app.http.Call;
import skycube.app.http.Metrics;
import skycube.app.http.Problem;
import skycube.cube.Digest;
import skycube.cube.Schema;
import skycube.hub.Answer;
import skycube.sql.Rows;

/**
 * Cuts answers into pages, and keeps a revision for as long as a cursor may ask for it. A cursor is a pin's id and an
 * offset. It outlasts the process in one of two ways. The id of a final answer that the hubs store is a digest of what
 * decides its rows, so either hub can look the answer up again and know it. Any other revision has a {@link Ticket}.
 * Safe for any thread.
 */
public final class AnswerPages {
    private static final int DEFAULT_LIMIT = 1_000;
    public static final int MAX_LIMIT = 100_000;
    private static final String STORED = "final_";
    private static final Pattern CURSOR = Pattern.compile("((?:" + STORED + ")?[0-9a-f]{16})-(\\d{1,9})");
    private static final Duration TIDY_PAUSE = Duration.ofMillis(100);
    /** The files of cursors may take this many times their memory. */
    private static final long DISK_FACTOR = 16;

    private final Schema schema;
    private final CursorFolder folder;
    private final Pins pins;
    private final Mover mover;
    private final RowText text = new RowText();
    private final LongAdder refusals = new LongAdder();

    AnswerPages(Schema schema, long memoryBytes, CursorFolder folder, LongSupplier elapsed) {
        this.schema = schema;
        this.folder = folder;
        this.pins = new Pins(memoryBytes, elapsed);
        this.mover = new Mover(pins, folder, elapsed);
    }

    /**
     * Starts a thread that lasts as long as the process.
     *
     * @param memoryBytes what cursors may hold of the heap
     * @param path the folder for their revisions
     */
    public static AnswerPages start(Schema schema, long memoryBytes, Path path) throws IOException {
        var pages =
                new AnswerPages(schema, memoryBytes, new CursorFolder(path, DISK_FACTOR * memoryBytes), Clock::elapsed);
        Thread.ofPlatform().name("cursors").daemon().start(() -> {
            while (true) {
                pages.tidy();
                LockSupport.parkNanos(TIDY_PAUSE.toNanos());
            }
        });
        return pages;
    }

    void tidy() {
        mover.tidy();
    }

    /** Gives the answer, or throws a {@link Problem}. */
    public interface Source {
        Answer get() throws IOException, InterruptedException;
    }

    /**
     * Replies with the page that the request's {@code limit} and {@code cursor} ask for. The source is asked only if
     * there is no cursor, or for a stored final answer that is not pinned here.
     *
     * @param query null for an answer to {@code /v1/sql}
     */
    public void reply(Call call, @Nullable String query, Source source) throws IOException, InterruptedException {
        int limit = limit(call);
        String cursor = call.parameter("cursor");
        Page page = cursor != null
                ? next(query, cursor, limit, source)
                : first(query, source.get(), limit).orElseThrow(AnswerPages::noRoom);
        page.replyTo(call);
    }

    public static int limit(Call call) {
        long limit = call.number("limit").orElse(DEFAULT_LIMIT);
        if (limit > MAX_LIMIT) {
            throw new Problem(400, "limit: expected 0 to " + MAX_LIMIT + ", found " + limit);
        }
        return (int) limit;
    }

    /** Empty if it needs a cursor and neither memory nor disk has room for one. It may wait for the disk. */
    public Optional<Page> first(@Nullable String query, Answer answer, int limit) {
        var heading = Heading.of(query, answer);
        Rows rows = answer.rows();
        if (rows.count() <= limit) {
            return Optional.of(new Page(heading, rows, 0, rows.count(), null, text, () -> () -> {}));
        }
        return pin(storedId(heading, rows), heading, rows).map(pin -> page(pin, 0, limit));
    }

    Page next(@Nullable String query, String cursor, int limit, Source source)
            throws IOException, InterruptedException {
        Matcher parts = CURSOR.matcher(cursor);
        if (!parts.matches()) {
            throw new Problem(400, "cursor: pass one from an earlier page, unchanged");
        }
        String id = parts.group(1);
        Pins.Pin pin = pins.find(id).orElse(null);
        if (pin == null) {
            Ticket.Revision revision = id.startsWith(STORED)
                    ? lookUp(id, query, source)
                    : Ticket.redeem(id, folder, schema).orElseThrow(Pins::gone);
            pin = pin(id, revision.heading(), revision.rows()).orElseThrow(AnswerPages::noRoom);
        }
        int offset = Integer.parseInt(parts.group(2));
        if (!Objects.equals(pin.heading.query(), query) || offset > pin.rows.count()) {
            throw new Problem(400, "cursor: it belongs to another answer");
        }
        return page(pin, offset, limit);
    }

    public void report(Metrics metrics) {
        metrics.gauge(
                "skycube_cursor_bytes", "The estimated memory of the revisions that cursors hold.", pins.heldBytes());
        metrics.gauge("skycube_cursor_disk_bytes", "The files of the revisions that cursors hold.", folder.heldBytes());
        metrics.counter(
                "skycube_cursor_refusals_total", "Pages put off for want of room for their cursor.", refusals.sum());
    }

    /** As the contract spells them, in its order. */
    public static List<String> words(Set<Answer.Degradation> degradations) {
        return degradations.stream()
                .sorted()
                .map(each -> each.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    private Optional<Pins.Pin> pin(@Nullable String id, Heading heading, Rows rows) {
        Optional<Pins.Pin> pin = mover.pin(id, heading, rows);
        if (pin.isEmpty()) {
            refusals.increment();
        }
        return pin;
    }

    private Page page(Pins.Pin pin, int offset, int limit) {
        int count = pin.rows.count();
        int end = Math.min(count, offset + limit);
        String cursor = end < count ? pin.id + "-" + end : null;
        return new Page(pin.heading, pin.rows, offset, end, cursor, text, () -> pins.hold(pin));
    }

    private static Ticket.Revision lookUp(String id, @Nullable String query, Source source)
            throws IOException, InterruptedException {
        Answer answer;
        try {
            answer = source.get();
        } catch (Problem refusal) {
            // The query has been deleted, or a look back came without its body.
            throw refusal.status() == 404 || refusal.status() == 400 ? Pins.gone() : refusal;
        }
        if (!answer.isFinal()) {
            throw new Problem(503, "that cursor's answer is not final here yet; ask again shortly");
        }
        var heading = Heading.of(query, answer);
        if (!id.equals(storedId(heading, answer.rows()))) {
            throw Pins.gone();
        }
        return new Ticket.Revision(heading, answer.rows());
    }

    /**
     * A final answer's rows follow from its plan, its window and what it covers of each site. So neither a write-off nor
     * another query under the same name can give other rows the same id. Null if the rows are not stored.
     */
    private static @Nullable String storedId(Heading heading, Rows rows) {
        OptionalLong plan = rows.storedUnder();
        return plan.isEmpty()
                ? null
                : STORED
                        + HexFormat.of()
                                .toHexDigits(Digest.of(plan.getAsLong() + " " + rows.count() + " " + heading.before()));
    }

    private static Problem noRoom() {
        return new Problem(503, "cursors hold all the memory and disk that they may; ask again shortly");
    }
}
