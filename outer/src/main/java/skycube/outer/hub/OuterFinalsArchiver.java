package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.FlatIterator;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.cube.columns.KeyFilter;
import skycube.hub.answers.stored.DerivedArchiveWriter;
import skycube.hub.answers.stored.DerivedResultStore;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.StoredHistory;
import skycube.hub.answers.stored.StoredWindows;
import skycube.hub.model.Answer;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.FailureBoundary.Kind;
import skycube.outer.cut.CutQuery;
import skycube.sql.Rows;
import skycube.wire.QueryDefinition;

/**
 * Copies the finals of queries with outer SQL into archives, so that {@code answers.NAME} reads them as quickly as a plan's own. One thread
 * does that after the hub has archived an hour. An hour that it misses is copied by its first reader.
 */
public record OuterFinalsArchiver(HubThreadCaller hub, StandingAnswerService standing) {

    public void start(DerivedResultStore finals) {
        BlockingQueue<Long> hours = new LinkedBlockingQueue<>();
        finals.onArchivedHour(hours::add);
        Thread.ofPlatform().name("outer-archives").daemon().start(() -> {
            try {
                while (true) {
                    archiveAll(hours.take());
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** The stored finals of each of the query's parts. It is empty if the query is gone. */
    List<StoredHistory> partsOf(QueryDefinition query) {
        if (query.isDerived()) {
            return hub.ask(
                    (it, now) -> it.storedHistoryOfReader(query, now).stream().toList());
        }
        List<StoredHistory> parts = hub.ask((it, _) -> query.parts().stream()
                .flatMap(part -> it.storedHistory(part).stream())
                .toList());
        return parts.size() == query.parts().size() ? parts : List.of();
    }

    /** Copies those of the query's finals that start before {@code until}, end in that hour and are in no archive yet. */
    void archive(QueryDefinition query, long until, List<StoredHistory> parts, long hour) throws InterruptedException {
        WindowSeries windows = query.windows().endingAfter(hour * FinalAnswerStore.HOUR_MILLIS - 1);
        long end = Math.min(until, (hour + 1) * FinalAnswerStore.HOUR_MILLIS - windows.length());
        StoredHistory whole = StoredHistory.derivedFrom(parts);
        var missing = new ArrayList<Span>();
        var _ = whole.find(windows, end, KeyFilter.ALL, missing::add);
        if (missing.isEmpty() || !whole.writesArchives()) {
            return;
        }
        List<Map<Span, StoredWindows>> stored = parts.stream()
                .filter(_ -> !query.isDerived())
                .map(part -> byWindow(part.find(windows, end, KeyFilter.ALL, _ -> {})))
                .toList();
        List<CutQuery.Output> columns = standing.cutOf(query).columns();
        DerivedArchiveWriter writer = whole.writer(
                hour,
                columns.size(),
                IntStream.range(0, columns.size())
                        .filter(place -> columns.get(place).bounds() == CutQuery.Bounds.KEY)
                        .boxed()
                        .toList());
        for (Span window : missing) {
            List<Answer> finals = stored.stream()
                    .flatMap(part -> Optional.ofNullable(part.get(window)).map(it -> it.answerOf(window)).stream())
                    .toList();
            Optional<Answer> made = query.isDerived()
                    ? standing.derived().stored(query, window)
                    : finals.size() == parts.size()
                            ? Optional.of(standing.whole(query, finals).answer())
                            : Optional.empty();
            made.filter(Answer::isFinal).ifPresent(answer -> writer.add(answer, () -> portionsOf(answer.rows())));
        }
        writer.flush();
    }

    private void archiveAll(long hour) throws InterruptedException {
        try {
            for (DefinitionPeriod period :
                    hub.ask((it, _) -> it.histories()).periods().toList()) {
                if (period.definition().hasOuterSql()) {
                    tryToArchive(period, hour);
                }
            }
        } catch (RuntimeException | StackOverflowError e) {
            hub.reportIfUnexpected(Kind.BACKGROUND_TASK, "the archives of outer SQL", e);
        }
    }

    private void tryToArchive(DefinitionPeriod period, long hour) throws InterruptedException {
        QueryDefinition query = period.definition();
        try {
            if (partsOf(query) instanceof List<StoredHistory> parts && !parts.isEmpty()) {
                archive(query, period.until(), parts, hour);
            }
        } catch (RuntimeException | StackOverflowError e) {
            hub.reportIfUnexpected(Kind.BACKGROUND_TASK, query.name(), e);
        }
    }

    private static Map<Span, StoredWindows> byWindow(List<StoredWindows> found) {
        var byWindow = new HashMap<Span, StoredWindows>();
        found.forEach(stored -> stored.windows().forEach(window -> byWindow.put(window, stored)));
        return byWindow;
    }

    private static Iterator<List<@Nullable Object[]>> portionsOf(Rows rows) {
        return FlatIterator.mapped(
                IntStream.iterate(0, from -> from < rows.count(), from -> from + Rows.PORTION_ROWS)
                        .iterator(),
                from -> rows.page(from, Rows.PORTION_ROWS).stream()
                        .<@Nullable Object[]>map(row ->
                                row.values().stream().map(AnswersLayout::shown).toArray())
                        .toList());
    }
}
