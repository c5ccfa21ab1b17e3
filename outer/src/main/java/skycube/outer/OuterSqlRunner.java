package skycube.outer;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.duckdb.DuckDbException;
import skycube.duckdb.DuckDbSession;
import skycube.duckdb.ResultTable;
import skycube.duckdb.Table;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.Answer;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.PartBoundsColumns;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.SqlException;

/**
 * Makes a query's answer from those of its parts. Equal parts give equal bytes on every machine: their rows are loaded in their
 * own order, which is total, and DuckDB runs on one thread.
 */
public record OuterSqlRunner(CutQuery cut, List<Plan> plans) {
    /** It stands between the parts' revisions in that of the whole, and in none of theirs. */
    public static final String BETWEEN_REVISIONS = ".";

    /** The revision of an answer that reads only lookups or stored answers. */
    public static final String REVISION_WITHOUT_RECORDS = "no-records";
    /** A page is rendered a row at a time at least, and as JSON a row can be six times as long. */
    private static final long MAX_ROW_BYTES = 1 << 20;

    /** @param session it has the cut's other tables */
    Answer answer(DuckDbSession session, Span window, List<Answer> parts) {
        return answer(window, parts, rows(session, window, parts));
    }

    /** SQL that fails on estimates may well succeed on the truth, so it then gives no rows instead of an error. */
    public OuterRows rows(DuckDbSession session, Span window, List<Answer> parts) {
        if (isExact(parts)) {
            loadAll(session, window, parts, cut.outer());
            return OuterRows.exact(run(session, cut.outer()), cut);
        }
        var coverage = new CombinedPartCoverage(parts);
        if (!coverage.hasOneHistory()) {
            return OuterRows.unknown(cut);
        }
        loadAll(session, window, parts, cut.outer() + cut.boundedOuter());
        // An end may overflow where its value does not.
        return runOnEstimates(session, cut.boundedOuter())
                .or(() -> runOnEstimates(session, cut.outer()))
                .map(result -> OuterRows.bounded(
                        result,
                        cut,
                        !plans.isEmpty() && coverage.isCurrent(mainOf(parts))
                                ? mainOf(parts).rows()
                                : null))
                .orElseGet(() -> OuterRows.unknown(cut));
    }

    private static Optional<ResultTable> runOnEstimates(DuckDbSession session, String sql) {
        try {
            return sql.isEmpty() ? Optional.empty() : Optional.of(run(session, sql));
        } catch (SqlException _) {
            return Optional.empty();
        }
    }

    /** @param rows what {@link #rows} has made of those parts */
    public Answer answer(Span window, List<Answer> parts, OuterRows rows) {
        var coverage = new CombinedPartCoverage(parts);
        boolean isExact = isExact(parts);
        return new Answer(
                window,
                parts.isEmpty()
                        ? REVISION_WITHOUT_RECORDS
                        : parts.stream().map(Answer::revision).collect(joining(BETWEEN_REVISIONS)),
                isExact && parts.stream().allMatch(Answer::isFinal),
                isExact,
                coverage.sites(),
                coverage.missing(),
                coverage.writtenOff(),
                cut.names(),
                rows,
                isExact ? null : unlisted(mainOf(parts), rows.followsPart()),
                List.of(),
                List.of(),
                coverage.missingBecause(),
                coverage.sitesWithoutRecords(),
                coverage.drained());
    }

    private static boolean isExact(List<Answer> parts) {
        return new CombinedPartCoverage(parts).isShared() && parts.stream().allMatch(Answer::exact);
    }

    void load(DuckDbSession session, int part, Answer answer) {
        load(session, part, answer, false);
    }

    private void load(DuckDbSession session, int part, Answer answer, boolean hasBounds) {
        var columns = new ArrayList<>(CutQuery.columnsOfPart(plans.get(part)));
        columns.addAll(hasBounds ? PartBoundsColumns.of(plans.get(part)) : List.of());
        Iterable<List<?>> values =
                () -> new PartRows(answer.rows(), cut.merges().get(part), hasBounds);
        session.load(new Table("", CutQuery.tableOfPart(part), columns, values));
    }

    private Answer mainOf(List<Answer> parts) {
        return parts.get(cut.membership().part());
    }

    /** Loads the tables that that SQL reads. */
    private void loadAll(DuckDbSession session, Span window, List<Answer> parts, String sql) {
        var coverage = new CombinedPartCoverage(parts);
        if (sql.contains(CutQuery.NOW_TABLE)) {
            session.load(new Table(
                    "",
                    CutQuery.NOW_TABLE,
                    List.of(new TypedColumn("now", "TIMESTAMP")),
                    List.of(List.of(window.end()))));
        }
        for (int part = 0; part < plans.size(); part++) {
            // A part that is behind the others says nothing of the records that it has yet to cover.
            boolean isCurrent = coverage.isCurrent(parts.get(part));
            load(
                    session,
                    part,
                    parts.get(part),
                    isCurrent && cut.merges().get(part).isEmpty() && PartBoundsColumns.areReadBy(sql, part));
            if (sql.contains(CutQuery.tableOfWithheld(part))) {
                session.load(new Table(
                        "",
                        CutQuery.tableOfWithheld(part),
                        CutQuery.columnsOfPart(plans.get(part)),
                        isCurrent ? List.of(withheldOf(parts.get(part), plans.get(part))) : List.of()));
            }
        }
    }

    private static ResultTable run(DuckDbSession session, String sql) {
        try {
            return session.query(sql, MAX_ROW_BYTES);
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

    /** See {@link CutQuery#tableOfWithheld}. */
    private static List<?> withheldOf(Answer part, Plan plan) {
        var values = new ArrayList<@Nullable Long>();
        for (Plan.OutputType type : plan.outputTypes()) {
            OptionalLong withheld = part.exact() && type == Plan.OutputType.INTEGER
                    ? OptionalLong.of(0)
                    : part.rows()
                            .listing()
                            .map(listing -> listing.withheld(values.size()))
                            .orElse(OptionalLong.empty());
            values.add(withheld.isPresent() ? withheld.getAsLong() : null);
        }
        values.add(part.unlisted() == null ? Math.max(0L, part.rows().count() - 1L) : null);
        return values;
    }

    private @Nullable Map<String, Row.Bounded> unlisted(Answer part, boolean followsPart) {
        Map<String, Row.Bounded> ofPart = part.unlisted();
        if (followsPart && ofPart == null) {
            return null;
        }
        var unlisted = new LinkedHashMap<String, Row.Bounded>();
        for (CutQuery.Output column : cut.columns()) {
            boolean isKnown = followsPart && column.bounds() == CutQuery.Bounds.OF_PART;
            Row.Bounded known =
                    isKnown && ofPart != null ? ofPart.get(part.columns().get(column.partColumn())) : null;
            if (column.bounds() != CutQuery.Bounds.KEY) {
                unlisted.put(column.name(), known != null ? known : new Row.Bounded(null, null, null));
            }
        }
        return unlisted;
    }
}
