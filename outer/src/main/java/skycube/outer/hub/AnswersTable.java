package skycube.outer.hub;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.WindowSeries;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.hub.Hub;
import skycube.hub.model.Answer;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.WindowCoverageSum;
import skycube.outer.WindowTable;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.TableCatalog;
import skycube.outer.tree.Constant;
import skycube.sql.Row;
import skycube.wire.QueryDefinition;

/** A standing query's answers as the table {@code answers.NAME}, for one question. It reads only what the hub has. */
public final class AnswersTable implements WindowTable {
    public static final String SCHEMA = "answers";

    /** The hub's thread looks this many up in a few milliseconds. */
    private static final int WINDOWS_PER_TURN = 512;

    private static final List<TypedColumn> OF_THE_WINDOW = List.of(
            new TypedColumn("window_start", "TIMESTAMP"),
            new TypedColumn("window_end", "TIMESTAMP"),
            new TypedColumn("final", "BOOLEAN"),
            new TypedColumn("missing_sites", "BIGINT"));

    private final HubThreadCaller hub;
    private final StandingAnswerService standing;
    private final QueryDefinition query;
    private final List<TypedColumn> columns = new ArrayList<>(OF_THE_WINDOW);
    /** The places of the query's columns that have bounds. */
    private final List<Integer> bounded = new ArrayList<>();

    /** By its values for {@link #OF_THE_WINDOW}, each window that has been read and lacks something or has a mark. */
    private final SequencedMap<List<Object>, WindowCoverageSum> shortfalls = new LinkedHashMap<>();

    private WindowCoverageSum sound = WindowCoverageSum.NO_WINDOWS;
    private boolean isFinal = true;

    public AnswersTable(HubThreadCaller hub, StandingAnswerService standing, QueryDefinition query) {
        this.hub = hub;
        this.standing = standing;
        this.query = query;
        List<CutQuery.Output> outputs = standing.cutOf(query).columns();
        columns.add(new TypedColumn("maybe", "BOOLEAN"));
        int firstOutput = columns.size();
        var taken = columns.stream().map(TypedColumn::name).collect(Collectors.toCollection(HashSet::new));
        outputs.forEach(output ->
                columns.add(new TypedColumn(CutQuery.freeName(output.name(), taken), storedType(output.type()))));
        for (int place = 0; place < outputs.size(); place++) {
            TypedColumn column = columns.get(firstOutput + place);
            if (outputs.get(place).bounds() != CutQuery.Bounds.KEY
                    && (Constant.isNumberType(column.type()) || Constant.isTimeType(column.type()))) {
                bounded.add(place);
                Stream.of("_low", "_high")
                        .forEach(end -> columns.add(
                                new TypedColumn(CutQuery.freeName(column.name() + end, taken), column.type())));
            }
        }
    }

    /** A query's name may have capitals, which SQL ignores unless that leaves two to choose from. */
    public static TableCatalog catalog(HubThreadCaller hub, StandingAnswerService standing, ReaderScope scope) {
        return name -> !name.schema().equalsIgnoreCase(SCHEMA)
                ? Optional.empty()
                : hub.ask((it, _) -> it.definition(name.name()).or(() -> onlyOneCalled(name.name(), it.definitions())))
                        .filter(scope::includes)
                        .or(() -> noQueryCalled(name.name(), scope))
                        .map(query -> new AnswersTable(hub, standing, query));
    }

    /** To a reader with a condition, another's query is not found, just as by every other route. */
    private static Optional<QueryDefinition> noQueryCalled(String name, ReaderScope scope) {
        if (scope.isLimited()) {
            throw new UnansweredException(
                    UnansweredException.Reason.NOT_FOUND, "there is no query named \"" + name + "\"");
        }
        return Optional.empty();
    }

    private static Optional<QueryDefinition> onlyOneCalled(String name, Map<String, QueryDefinition> queries) {
        List<String> alike =
                queries.keySet().stream().filter(name::equalsIgnoreCase).toList();
        return alike.size() == 1 ? Optional.ofNullable(queries.get(alike.getFirst())) : Optional.empty();
    }

    @Override
    public List<TypedColumn> columns() {
        return List.copyOf(columns);
    }

    @Override
    public Map<String, Long> timeColumns() {
        return Map.of("window_start", 0L, "window_end", query.windows().length());
    }

    @Override
    public Set<String> columnsOfTime() {
        return OF_THE_WINDOW.stream().map(TypedColumn::name).collect(Collectors.toSet());
    }

    @Override
    public WindowCoverageSum coverageWhere(String condition, DuckDbSession session) {
        WindowCoverageSum sum = sound;
        if (!shortfalls.isEmpty()) {
            session.load(new Table("", "_windows", OF_THE_WINDOW, shortfalls.keySet()));
            var verdicts = session.query("SELECT " + condition + " FROM _windows ORDER BY window_start")
                    .iterator();
            for (WindowCoverageSum shortfall : shortfalls.values()) {
                sum = verdicts.next().getFirst() instanceof Boolean passes && passes ? sum.plus(shortfall) : sum;
            }
        }
        return sum;
    }

    @Override
    public boolean isFinal() {
        return isFinal;
    }

    /** A window that has expired or cannot be had is an error, since a sum would silently lack it. Without {@code from}, the table begins after the expired ones. */
    @Override
    public Iterable<List<?>> rows(OptionalLong from, OptionalLong to) {
        long keptMillis = hub.ask(Hub::finalsKeptMillis);
        long time = hub.ask(Hub::time);
        WindowSeries all = query.windows();
        WindowSeries windows = from.isPresent()
                ? all.startingFrom(from.getAsLong())
                : query.createdAt() + keptMillis > time ? all : all.endingAfter(time - keptMillis);
        long end = Math.min(to.orElse(Long.MAX_VALUE), time + 1);
        isFinal = to.isPresent() && to.getAsLong() <= time;
        long turnMillis = WINDOWS_PER_TURN * windows.slide();
        return () -> new FlatIterator<>(
                LongStream.iterate(windows.first(), start -> start < end, start -> start + turnMillis)
                        .iterator(),
                start -> new FlatIterator<>(
                        read(start, Math.min(end, start + turnMillis)).iterator(), this::rowsOf));
    }

    private List<PartAnswers> read(long first, long end) {
        return hub.await(
                0,
                (it, now) -> HubThreadCaller.all(LongStream.iterate(
                                first,
                                start -> start < end,
                                start -> start + query.windows().slide())
                        .mapToObj(start -> PartAnswers.read(it, query, start, null, now))
                        .toList()));
    }

    private Iterator<List<?>> rowsOf(PartAnswers parts) {
        Answer answer;
        try {
            answer = standing.whole(query, parts.answers()).answer();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new UnansweredException(UnansweredException.Reason.NOT_YET, "the question was interrupted");
        }
        isFinal &= answer.isFinal();
        sound = sound.plus(WindowCoverageSum.soundPartOf(answer));
        WindowCoverageSum shortfall = WindowCoverageSum.shortfallOf(answer);
        if (!shortfall.equals(WindowCoverageSum.NO_WINDOWS)) {
            shortfalls.put(valuesOf(answer), shortfall);
        }
        return new FlatIterator<>(
                answer.rows().iterator(),
                row -> List.<List<?>>of(valuesOf(row, answer)).iterator());
    }

    private static List<Object> valuesOf(Answer answer) {
        return List.of(answer.window().start(), answer.window().end(), answer.isFinal(), (long)
                answer.missing().size());
    }

    private List<@Nullable Object> valuesOf(Row row, Answer answer) {
        var values = new ArrayList<@Nullable Object>(valuesOf(answer));
        values.add(row.maybe());
        row.values()
                .forEach(value -> values.add(value.shown() instanceof Row.Json(String text) ? text : value.shown()));
        for (int place : bounded) {
            Row.Value value = row.values().get(place);
            values.add(value instanceof Row.Bounded bounds ? bounds.low() : value.shown());
            values.add(value instanceof Row.Bounded bounds ? bounds.high() : value.shown());
        }
        return values;
    }

    /** An answer has decimals as doubles, and lists and the like as JSON. */
    private static String storedType(String type) {
        if (type.matches(".*[\\[(].*")) {
            return type.matches("DECIMAL\\([\\d,]+\\)") ? "DOUBLE" : type.startsWith("ENUM") ? "VARCHAR" : "JSON";
        }
        return Constant.isIntegerType(type) && !type.equals("BIGINT")
                ? "HUGEINT"
                : type.matches("TIMESTAMP_\\w+") ? "TIMESTAMP" : type;
    }
}
