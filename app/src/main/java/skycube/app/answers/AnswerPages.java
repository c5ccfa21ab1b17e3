package skycube.app.answers;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skycube.app.SystemClock;
import skycube.app.http.HttpCall;
import skycube.app.http.Metrics;
import skycube.app.http.Problem;
import skycube.cube.Schema;
import skycube.hub.model.Answer;
import skycube.outer.OneTimeQuestion;
import skycube.outer.ReaderScope;
import skycube.outer.SiteDialectCheck;
import skycube.outer.UnansweredException;
import skycube.outer.cut.CutQuery;
import skycube.sql.Plan;
import skycube.sql.Rows;

/**
 * Cuts answers into pages, and keeps a revision for as long as a {@link PageCursor} may ask for it. After a restart, a
 * {@link PinRecoveryFile} leads back to the revision. A final answer needs no such file: its id is a digest of what decides its
 * rows, so any node can look the answer up again and recognize it. Safe for any thread.
 */
public final class AnswerPages {
    private static final Duration TIDY_PAUSE = Duration.ofMillis(100);
    /** The files of cursors may take this many times their memory. */
    private static final long DISK_FACTOR = 22;

    /** A run of sorted rows may take this part of the cursors' memory. */
    private static final long RUN_DIVISOR = 32;

    private static final LookBackSource NO_STORE = _ -> {
        throw PinnedAnswers.gone();
    };

    private final Supplier<Schema> schema;
    private final CursorFolder folder;
    private final PinnedAnswers pins;
    private final PinnedAnswerWriter writer;
    private final RowSelectionRunner selections;
    private final RowJsonCache rowJson = new RowJsonCache();
    private final LongAdder refusals = new LongAdder();

    /** @param memoryBytes what the cursors of one token alone may hold of the heap */
    AnswerPages(Supplier<Schema> schema, long memoryBytes, CursorFolder folder, LongSupplier elapsed) {
        this.schema = schema;
        this.folder = folder;
        this.pins = new PinnedAnswers(memoryBytes, elapsed);
        this.writer = new PinnedAnswerWriter(pins, folder, elapsed);
        this.selections = new RowSelectionRunner(memoryBytes / RUN_DIVISOR);
    }

    /**
     * Starts a thread that lasts as long as the process.
     *
     * @param memoryBytes what cursors may hold of the heap
     * @param path the folder for their revisions
     */
    public static AnswerPages start(Supplier<Schema> schema, long memoryBytes, Path path) throws IOException {
        var pages = new AnswerPages(
                schema, memoryBytes / 4 * 3, new CursorFolder(path, DISK_FACTOR * memoryBytes), SystemClock::elapsed);
        Thread.ofPlatform().name("cursors").daemon().start(() -> {
            while (true) {
                pages.tidy();
                LockSupport.parkNanos(TIDY_PAUSE.toNanos());
            }
        });
        return pages;
    }

    void tidy() {
        writer.tidy();
    }

    /** Gives the answer, or throws a {@link Problem}. */
    public interface Source {
        Answer get() throws IOException, InterruptedException;
    }

    /** Answers a one-time question, or throws a {@link Problem}. */
    public interface LookBackSource {
        Answer get(OneTimeQuestion question) throws IOException, InterruptedException;
    }

    /**
     * Replies with the page of that window that the request's parameters ask for. The source is asked only if
     * there is no cursor, or for a final answer that is not pinned here. The store is asked only if the source no longer
     * gives that answer.
     */
    public void replyWithWindow(HttpCall call, String query, long start, Source source, LookBackSource store)
            throws IOException, InterruptedException {
        PageRequest request = PageRequest.of(call);
        String cursor = call.parameter("cursor");
        AnswerPage page = cursor != null
                ? next(query, cursor, request, source, store)
                : first(query, source.get(), request).orElseThrow(AnswerPages::noRoom);
        if (page.window().start() != start) {
            throw ofAnotherAnswer();
        }
        page.replyTo(call);
    }

    /** For a node that stores no final answers. */
    public void replyToLookBack(HttpCall call, LookBackSource source) throws IOException, InterruptedException {
        replyToLookBack(call, source, NO_STORE);
    }

    /** As {@link #replyWithWindow}, for the question in the request's body. A request with a cursor may leave that out. */
    public void replyToLookBack(HttpCall call, LookBackSource source, LookBackSource store)
            throws IOException, InterruptedException {
        PageRequest request = PageRequest.of(call);
        String cursor = call.parameter("cursor");
        Optional<OneTimeQuestion> repeated = cursor == null ? Optional.empty() : SqlRequestParser.readIfValid(call);
        AnswerPage page = cursor != null
                ? nextOfLookBack(repeated, cursor, request, source, store)
                : first(null, source.get(SqlRequestParser.read(call)), request).orElseThrow(AnswerPages::noRoom);
        page.replyTo(call);
    }

    Optional<AnswerPage> first(@Nullable String query, Answer answer, int limit) {
        return first(query, answer, PageRequest.first(limit));
    }

    /** Empty if it may need a cursor and neither memory nor disk has room for one. It may wait for the disk. */
    public Optional<AnswerPage> first(@Nullable String query, Answer answer, PageRequest request) {
        var heading = AnswerHeading.of(query, answer, request.heading());
        Rows rows = answer.rows();
        request.selection().requireFits(heading.columns());
        if (rows.count() <= request.offset() + request.limit()) {
            return Optional.of(page(heading, rows, null, request));
        }
        // A pin's rows come in the query's order, which a selection that sorts them has no use for.
        return pin(PageCursor.finalId(heading, request.heading(), answer), request.scope(), heading, rows)
                .map(pin -> page(heading, request.selection().isSorted() ? rows : pin.rows, pin, request));
    }

    AnswerPage next(@Nullable String query, String cursor, int limit, Source source)
            throws IOException, InterruptedException {
        return next(query, cursor, PageRequest.first(limit), source, NO_STORE);
    }

    AnswerPage next(@Nullable String query, String cursor, PageRequest request, Source source, LookBackSource store)
            throws IOException, InterruptedException {
        PageCursor place = PageCursor.parse(cursor);
        if (request.offset() > 0
                || !(request.selection().equals(RowSelection.ALL)
                        || request.selection().equals(place.selection()))) {
            throw new Problem(
                    400,
                    "cursor: it keeps its own place, sort and search; leave out offset, and change neither of the others");
        }
        String id = place.pinId();
        PinnedAnswers.Pin pin =
                pins.find(id + PageCursor.keySuffixOf(request.scope())).orElse(null);
        if (pin == null) {
            PinRecoveryFile.Revision revision = recover(id, request.scope(), query, source, store);
            pin = pin(id, request.scope(), revision.heading(), revision.rows()).orElseThrow(AnswerPages::noRoom);
        }
        if (!Objects.equals(pin.heading.query(), query) || place.offset() > pin.rows.count()) {
            throw ofAnotherAnswer();
        }
        return page(pin.heading, pin.rows, pin, request.at(place));
    }

    private AnswerPage nextOfLookBack(
            Optional<OneTimeQuestion> question,
            String cursor,
            PageRequest request,
            LookBackSource source,
            LookBackSource store)
            throws IOException, InterruptedException {
        AnswerPage page =
                next(null, cursor, request, () -> source.get(question.orElseThrow(PinnedAnswers::gone)), store);
        if (question.orElse(null) instanceof OneTimeQuestion asked
                && !page.answers(asked, planOf(asked, request.scope()))) {
            throw ofAnotherAnswer();
        }
        return page;
    }

    /** The plan of a question that the sites' dialect has whole, with the reader's condition. */
    private Optional<Plan> planOf(OneTimeQuestion question, ReaderScope scope) {
        Schema known = schema.get();
        return SiteDialectCheck.planOf(known, question.sql())
                .map(plan -> Plan.compile(
                        known, scope.restrict(CutQuery.of(plan), known).parts().getFirst()));
    }

    public void report(Metrics metrics) {
        metrics.gauge(
                "skycube_cursor_bytes", "The estimated memory of the revisions that cursors hold.", pins.heldBytes());
        metrics.gauge("skycube_cursor_disk_bytes", "The files of the revisions that cursors hold.", folder.heldBytes());
        metrics.counter(
                "skycube_cursor_refusals_total", "Pages put off for want of room for their cursor.", refusals.sum());
    }

    /** The words of {@code degraded_by}, in the order that the API promises. */
    public static List<String> words(Set<Answer.Degradation> degradations) {
        return degradations.stream()
                .sorted()
                .map(each -> each.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    private Optional<PinnedAnswers.Pin> pin(@Nullable String id, ReaderScope scope, AnswerHeading heading, Rows rows) {
        Optional<PinnedAnswers.Pin> pin = writer.pin(id, scope, heading, rows);
        if (pin.isEmpty()) {
            refusals.increment();
        }
        return pin;
    }

    /** @param pin null if the page reaches the last of the rows */
    private AnswerPage page(AnswerHeading heading, Rows all, PinnedAnswers.@Nullable Pin pin, PageRequest request) {
        Supplier<PinnedAnswers.Hold> hold = pin == null ? () -> () -> {} : () -> pins.hold(pin);
        RowSelection selection = request.selection();
        try (var _ = hold.get()) {
            Rows rows = selections.select(
                    request.scope().owner(), pin == null ? null : pin.key, all, heading.columns(), selection);
            int from = Math.min(request.offset(), rows.count());
            int to = Math.min(rows.count(), from + request.limit());
            String cursor = pin == null || to == rows.count() ? null : new PageCursor(pin.id, to, selection).text();
            return new AnswerPage(heading, rows, from, to, cursor, rowJson, hold);
        }
    }

    /** Finds a revision that this process does not hold for the reader. The sources give only what that reader may see. */
    private PinRecoveryFile.Revision recover(
            String id, ReaderScope reader, @Nullable String query, Source source, LookBackSource store)
            throws IOException, InterruptedException {
        Optional<PinRecoveryFile.Content> stored =
                PinRecoveryFile.redeem(id + PageCursor.keySuffixOf(reader), folder, schema.get());
        switch (stored.orElse(null)) {
            case PinRecoveryFile.Revision revision -> {
                return revision;
            }
            case PinRecoveryFile.StoredFinal(OneTimeQuestion question) -> {
                try {
                    return lookUp(id, query, source);
                } catch (Problem _) {
                    return lookUp(id, query, () -> store.get(question));
                }
            }
            case null -> {
                if (!PageCursor.isFinalId(id)) {
                    throw PinnedAnswers.gone();
                }
                return lookUp(id, query, source);
            }
        }
    }

    private static PinRecoveryFile.Revision lookUp(String id, @Nullable String query, Source source)
            throws IOException, InterruptedException {
        Answer answer;
        try {
            answer = orProblem(source);
        } catch (Problem refusal) {
            // The query has been deleted, or the request is not the one that gave the cursor.
            throw refusal.status() == 404 || refusal.status() == 400 ? PinnedAnswers.gone() : refusal;
        }
        if (!answer.isFinal()) {
            throw new Problem(503, "that cursor's answer is not final here yet; ask again shortly");
        }
        for (HeadingDetailLevel form : HeadingDetailLevel.values()) {
            var heading = AnswerHeading.of(query, answer, form);
            if (id.equals(PageCursor.finalId(heading, form, answer))) {
                return new PinRecoveryFile.Revision(heading, answer.rows());
            }
        }
        throw PinnedAnswers.gone();
    }

    private static Answer orProblem(Source source) throws IOException, InterruptedException {
        try {
            return source.get();
        } catch (UnansweredException e) {
            throw Problem.of(e);
        }
    }

    private static Problem ofAnotherAnswer() {
        return new Problem(400, "cursor: it belongs to another answer; send it with the request that gave it");
    }

    private static Problem noRoom() {
        return new Problem(503, "cursors hold all the memory and disk that this token may use; ask again shortly");
    }
}
