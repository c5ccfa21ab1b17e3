package skycube.outer;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.ResultTable;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.Answer;
import skycube.outer.cut.Cut;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.sql.SqlException;

/**
 * Makes a query's answer from those of its parts. Equal parts give equal bytes on every machine: their rows are loaded in their
 * own order, which is total, and DuckDB runs on one thread.
 */
public record OuterSql(Cut cut, List<Plan> plans) {
    /** It stands between the parts' revisions in that of the whole, and in none of theirs. */
    public static final String BETWEEN_REVISIONS = ".";

    /** A page is rendered a row at a time at least, and as JSON a row can be six times as long. */
    private static final long MAX_ROW_BYTES = 1 << 20;

    public static boolean coverOnePosition(List<Answer> parts) {
        return new JointCoverage(parts).isShared();
    }

    /** @param session it has the cut's other tables */
    Answer answer(DuckDbSession session, Span window, List<Answer> parts) {
        return answer(window, parts, rows(session, window, parts));
    }

    /** SQL that fails on estimates may well succeed on the truth, so it then gives no rows instead of an error. */
    public OuterRows rows(DuckDbSession session, Span window, List<Answer> parts) {
        if (isExact(parts)) {
            return OuterRows.exact(run(session, window, parts), cut);
        }
        try {
            return OuterRows.bounded(
                    run(session, window, parts), cut, parts.getFirst().rows());
        } catch (SqlException _) {
            return OuterRows.unknown(cut);
        }
    }

    /** @param rows what {@link #rows} has made of those parts */
    public Answer answer(Span window, List<Answer> parts, OuterRows rows) {
        var coverage = new JointCoverage(parts);
        boolean isExact = isExact(parts);
        return new Answer(
                window,
                parts.isEmpty()
                        ? "no-records"
                        : parts.stream().map(Answer::revision).collect(joining(BETWEEN_REVISIONS)),
                isExact && parts.stream().allMatch(Answer::isFinal),
                isExact,
                coverage.sites(),
                coverage.missing(),
                coverage.writtenOff(),
                cut.names(),
                rows,
                isExact ? null : unlisted(parts.getFirst(), rows.followsPart()),
                List.of(),
                List.of(),
                coverage.missingBecause());
    }

    private static boolean isExact(List<Answer> parts) {
        return coverOnePosition(parts) && parts.stream().allMatch(Answer::exact);
    }

    private ResultTable run(DuckDbSession session, Span window, List<Answer> parts) {
        if (cut.outer().contains(Cut.NOW_TABLE)) {
            session.load(new Table(
                    "", Cut.NOW_TABLE, List.of(new TypedColumn("now", "TIMESTAMP")), List.of(List.of(window.end()))));
        }
        for (int part = 0; part < parts.size(); part++) {
            Rows rows = parts.get(part).rows();
            Iterable<List<?>> values = () -> estimates(rows);
            session.load(new Table("", Cut.tableOfPart(part), Cut.columnsOfPart(plans.get(part)), values));
        }
        try {
            return session.query(cut.outer(), MAX_ROW_BYTES);
        } catch (DuckDbException e) {
            throw e.kind() == DuckDbException.Kind.INVALID
                    ? new SqlException(
                            "the SQL above the aggregation fails: " + e.getMessage()
                                    + ". try(x) gives null where x fails",
                            1,
                            1)
                    : e;
        }
    }

    /** Each row's values or their estimates, and then its place. */
    private static Iterator<List<?>> estimates(Rows rows) {
        var place = new AtomicLong();
        Iterable<Row> all = rows::iterator;
        return StreamSupport.stream(all.spliterator(), false)
                .<List<?>>map(row -> {
                    var values = new ArrayList<@Nullable Object>();
                    row.values().forEach(value -> values.add(value.shown()));
                    values.add(place.getAndIncrement());
                    return values;
                })
                .iterator();
    }

    private @Nullable Map<String, Row.Bounded> unlisted(Answer part, boolean followsPart) {
        Map<String, Row.Bounded> ofPart = part.unlisted();
        if (followsPart && ofPart == null) {
            return null;
        }
        var unlisted = new LinkedHashMap<String, Row.Bounded>();
        for (Cut.Output column : cut.columns()) {
            boolean isKnown = followsPart && column.bounds() == Cut.Bounds.OF_PART;
            Row.Bounded known =
                    isKnown && ofPart != null ? ofPart.get(part.columns().get(column.partColumn())) : null;
            if (column.bounds() != Cut.Bounds.KEY) {
                unlisted.put(column.name(), known != null ? known : new Row.Bounded(null, null, null));
            }
        }
        return unlisted;
    }
}
