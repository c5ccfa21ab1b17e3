package skycube.app.answers;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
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
    /** One stream should hold no more than one part in so many of the cursors' memory. */
    private static final long STREAM_SHARES = 8;

    private final long budgetBytes;
    private final Pins pins;
    private final RowText rows = new RowText();
    private final LongAdder refusals = new LongAdder();

    /** Cursors may hold a quarter of the heap. */
    public AnswerPages() {
        this(Runtime.getRuntime().maxMemory() / 4, Clock::elapsed);
    }

    public AnswerPages(long budgetBytes, LongSupplier elapsed) {
        this.budgetBytes = budgetBytes;
        this.pins = new Pins(budgetBytes, elapsed);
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
                        .orElseThrow(
                                () -> new Problem(503, "cursors hold all the memory that they may; ask again shortly"));
        page.replyTo(call);
    }

    public static int limit(Call call) {
        long limit = call.number("limit").orElse(DEFAULT_LIMIT);
        if (limit > MAX_LIMIT) {
            throw new Problem(400, "limit: expected 0 to " + MAX_LIMIT + ", found " + limit);
        }
        return (int) limit;
    }

    /** Empty if it needs a cursor and there is no memory for one at present. */
    public Optional<Page> first(@Nullable String query, Answer answer, int limit) {
        if (answer.rows().count() <= limit) {
            return Optional.of(new Page(query, answer, 0, answer.rows().count(), null, rows));
        }
        Optional<Page> page = pins.pin(query, answer).map(pin -> page(pin, 0, limit));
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
        Pins.Pin pin = pins.find(HexFormat.fromHexDigitsToLong(parts.group(1)))
                .orElseThrow(() -> new Problem(410, "that cursor's revision is gone; begin again without a cursor"));
        int offset = Integer.parseInt(parts.group(2));
        if (!Objects.equals(pin.query(), query) || offset > pin.answer().rows().count()) {
            throw new Problem(400, "cursor: it belongs to another answer");
        }
        return page(pin, offset, limit);
    }

    /** How often a stream can hand out cursors into answers of this size and stay within its share of the memory. */
    public long sustainableIntervalMillis(Answer answer) {
        return Pins.HOLD_MILLIS * STREAM_SHARES * answer.rows().memoryBytes() / budgetBytes;
    }

    public void report(Metrics metrics) {
        metrics.gauge(
                "skycube_cursor_bytes", "The estimated memory of the revisions that cursors hold.", pins.heldBytes());
        metrics.counter(
                "skycube_cursor_refusals_total", "Pages put off for want of memory for their cursor.", refusals.sum());
    }

    /** As the contract spells them, in its order. */
    public static List<String> words(Set<Answer.Degradation> degradations) {
        return degradations.stream()
                .sorted()
                .map(each -> each.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    private Page page(Pins.Pin pin, int offset, int limit) {
        int count = pin.answer().rows().count();
        int end = Math.min(count, offset + limit);
        String cursor = end < count ? HexFormat.of().toHexDigits(pin.id()) + "-" + end : null;
        return new Page(pin.query(), pin.answer(), offset, end, cursor, rows);
    }
}
