package skycube.app.answers;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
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
import skycube.hub.Answer;

/** Cuts answers into pages, and keeps a revision for as long as a cursor may ask for it. Safe for any thread. */
public final class AnswerPages {
    private static final int DEFAULT_LIMIT = 1_000;
    private static final int MAX_LIMIT = 100_000;
    private static final Pattern CURSOR = Pattern.compile("([0-9a-f]{16})-(\\d{1,9})");
    private static final Duration TIDY_PAUSE = Duration.ofMillis(100);
    /** The files of cursors may take this many times their memory. */
    private static final long DISK_FACTOR = 16;

    private final CursorFolder folder;
    private final Pins pins;
    private final Mover mover;
    private final RowText rows = new RowText();
    private final LongAdder refusals = new LongAdder();

    AnswerPages(long memoryBytes, CursorFolder folder, LongSupplier elapsed) {
        this.folder = folder;
        this.pins = new Pins(memoryBytes, elapsed);
        this.mover = new Mover(pins, folder, elapsed);
    }

    /**
     * Starts a thread that lasts as long as the process.
     *
     * @param memoryBytes what cursors may hold of the heap
     * @param path for the revisions that do not fit there; it is emptied first
     */
    public static AnswerPages start(long memoryBytes, Path path) throws IOException {
        var pages = new AnswerPages(memoryBytes, new CursorFolder(path, DISK_FACTOR * memoryBytes), Clock::elapsed);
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
     * there is no cursor.
     *
     * @param query null for an answer to {@code /v1/sql}
     */
    public void reply(Call call, @Nullable String query, Source source) throws IOException, InterruptedException {
        int limit = limit(call);
        String cursor = call.parameter("cursor");
        Page page = cursor != null
                ? next(query, cursor, limit)
                : first(query, source.get(), limit)
                        .orElseThrow(() -> new Problem(
                                503, "cursors hold all the memory and disk that they may; ask again shortly"));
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
        if (answer.rows().count() <= limit) {
            return Optional.of(new Page(query, answer, 0, answer.rows().count(), null, rows, () -> () -> {}));
        }
        Optional<Page> page = pins.pin(query, answer)
                .or(() -> mover.makeRoomAndPin(query, answer))
                .map(pin -> page(pin, 0, limit));
        if (page.isEmpty()) {
            refusals.increment();
        }
        return page;
    }

    public Page next(@Nullable String query, String cursor, int limit) {
        Matcher parts = CURSOR.matcher(cursor);
        if (!parts.matches()) {
            throw new Problem(400, "cursor: pass one from an earlier page, unchanged");
        }
        Pins.Pin pin = pins.find(HexFormat.fromHexDigitsToLong(parts.group(1)));
        int offset = Integer.parseInt(parts.group(2));
        if (!Objects.equals(pin.query, query) || offset > pin.answer.rows().count()) {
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

    private Page page(Pins.Pin pin, int offset, int limit) {
        int count = pin.answer.rows().count();
        int end = Math.min(count, offset + limit);
        String cursor = end < count ? HexFormat.of().toHexDigits(pin.id) + "-" + end : null;
        return new Page(pin.query, pin.answer, offset, end, cursor, rows, () -> pins.hold(pin));
    }
}
