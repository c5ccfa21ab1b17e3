package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.sql.Row;
import skycube.sql.Rows;

/** Builds an answer of the columns "domain" and "n" over the sites a and b, which are open until a test says otherwise. */
final class MadeUpAnswer {
    static final long WINDOW_MILLIS = 10_000;

    private final Span window;
    private final List<Answer.Coverage> sites =
            new ArrayList<>(List.of(coverage("a", false, 0), coverage("b", false, 0)));
    private final List<String> missing = new ArrayList<>();
    private final List<Row> listed = new ArrayList<>();
    private Rows rows = rowsOf(0, listed::get);
    private boolean hasUnlisted;
    private List<String> withoutRecords = List.of();

    private MadeUpAnswer(int number) {
        window = new Span(number * WINDOW_MILLIS, (number + 1) * WINDOW_MILLIS);
    }

    static MadeUpAnswer window(int number) {
        return new MadeUpAnswer(number);
    }

    MadeUpAnswer with(String domain) {
        return list(row(domain, false));
    }

    MadeUpAnswer maybe(String domain) {
        return list(row(domain, true));
    }

    /** The rows are made as they are read. */
    MadeUpAnswer withMany(int count, IntFunction<Row> rowAt) {
        rows = rowsOf(count, rowAt);
        return this;
    }

    MadeUpAnswer complete(String... names) {
        List.of(names)
                .forEach(name -> sites.replaceAll(site -> site.site().equals(name) ? coverage(name, true, 0) : site));
        return this;
    }

    MadeUpAnswer asFinal() {
        return complete("a", "b");
    }

    /** As at a hub, the site stays among the answer's sites. */
    MadeUpAnswer missing(String name) {
        withoutRecords = List.of(name);
        return missingWithRecords(name);
    }

    MadeUpAnswer missingWithRecords(String name) {
        missing.add(name);
        return this;
    }

    MadeUpAnswer writtenOff(String name) {
        sites.removeIf(site -> site.site().equals(name));
        return this;
    }

    MadeUpAnswer silentProducerAt(String name) {
        sites.replaceAll(site -> site.site().equals(name) ? coverage(name, true, 1) : site);
        return this;
    }

    MadeUpAnswer silentProducersAt(String name, int count, boolean isComplete) {
        sites.replaceAll(site -> site.site().equals(name) ? coverage(name, isComplete, count) : site);
        return this;
    }

    MadeUpAnswer withUnlistedRows() {
        hasUnlisted = true;
        return this;
    }

    MadeUpAnswer withoutRecords() {
        withoutRecords = List.of("a", "b");
        return this;
    }

    MadeUpAnswer withoutRecordsAt(String name) {
        withoutRecords = List.of(name);
        return this;
    }

    Answer build() {
        boolean exact = !hasUnlisted && listed.stream().noneMatch(Row::maybe);
        return new Answer(
                window,
                "r",
                exact && sites.stream().allMatch(Answer.Coverage::complete),
                exact,
                List.copyOf(sites),
                List.copyOf(missing),
                List.of(),
                List.of("domain", "n"),
                rows,
                hasUnlisted ? Map.of() : null,
                List.of(),
                List.of(),
                Map.of(),
                withoutRecords,
                List.of());
    }

    static Row row(String domain, boolean maybe) {
        return new Row(
                List.of(new Row.Exact(domain), maybe ? new Row.Bounded(3L, 3L, null) : new Row.Exact(7L)), maybe);
    }

    private MadeUpAnswer list(Row row) {
        listed.add(row);
        return withMany(listed.size(), listed::get);
    }

    private static Answer.Coverage coverage(String site, boolean complete, int silentProducers) {
        return new Answer.Coverage(site, 1, complete, 0, Set.of(), false, silentProducers);
    }

    private static Rows rowsOf(int count, IntFunction<Row> rowAt) {
        return new Rows() {
            @Override
            public int count() {
                return count;
            }

            @Override
            public long memoryBytes() {
                return 0;
            }

            @Override
            public List<Row> page(int offset, int limit) {
                return IntStream.range(offset, Math.min(count, offset + limit))
                        .mapToObj(rowAt)
                        .toList();
            }
        };
    }
}
