package skycube.lab.trials;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import skycube.app.CommandFailure;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.duckdb.DuckDbPool;
import skycube.duckdb.DuckDbSession;
import skycube.hub.model.Answer;
import skycube.lab.audit.Findings;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.traffic.Query;
import skycube.outer.OuterSqlRunner;
import skycube.outer.SiteDialectCheck;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.QueryCutter;
import skycube.sql.Plan;
import skycube.sql.Rows;
import skycube.sql.SqlException;

/** A query beyond the sites' dialect, cut as a hub would. A trial runs its parts, which are all that the links carry of it. */
record TrialCutQuery(Query query, CutQuery cut, List<Plan> plans) {
    private static final String PART_MARK = "-part-";
    private static final long TIMEOUT_MILLIS = 600_000;

    /** It starts a child only when it is used, and the child ends with the JVM. */
    private static final DuckDbPool POOL = new DuckDbPool(new DuckDbPool.Limits(1, 2L << 30, 256L << 20));

    /** It is empty if the sites' dialect has the whole query. */
    static Optional<TrialCutQuery> of(Schema schema, Query query) {
        if (SiteDialectCheck.planOf(schema, query.sql()).isPresent()) {
            return Optional.empty();
        }
        try (DuckDbSession session = open()) {
            CutQuery cut = QueryCutter.standing(session, schema, _ -> Optional.empty(), query.sql(), _ -> true)
                    .cut();
            List<Plan> plans =
                    cut.parts().stream().map(part -> Plan.compile(schema, part)).toList();
            if (plans.stream().anyMatch(plan -> plan.view().scalars().findAny().isPresent())) {
                throw new CommandFailure(query.name() + " needs a DuckDB at the sites, which those of a trial lack");
            }
            return Optional.of(new TrialCutQuery(query, cut, plans));
        } catch (SqlException e) {
            throw new CommandFailure(query.name() + " is refused: " + e.getMessage());
        }
    }

    static boolean isPart(String name) {
        return name.contains(PART_MARK);
    }

    List<Query> parts() {
        return IntStream.range(0, plans.size())
                .mapToObj(part -> new Query(
                        query.name() + PART_MARK + part,
                        cut.parts().get(part),
                        query.windowSeconds(),
                        query.slideSeconds(),
                        query.refreshSeconds(),
                        query.live()))
                .toList();
    }

    /** Makes each final from those of the parts, and compares it with DuckDB's answer over the records. */
    void recount(Function<String, Map<Span, Answer>> finalsOfPart, LightSiteRecords records, Findings findings)
            throws SQLException {
        List<Map<Span, Answer>> finals =
                parts().stream().map(Query::name).map(finalsOfPart).toList();
        for (Span window : finals.getFirst().keySet()) {
            if (finals.stream().allMatch(ofPart -> ofPart.containsKey(window))) {
                Rows rows = rowsOf(
                        window,
                        finals.stream().map(ofPart -> ofPart.get(window)).toList());
                findings.count("finals of cut queries recounted", 1);
                records.difference(query.sql(), window, rows.page(0, rows.count()))
                        .ifPresent(objection ->
                                findings.violation("wrong", query.name() + " " + window + ": " + objection));
            }
        }
    }

    private Rows rowsOf(Span window, List<Answer> parts) {
        if (!cut.hasOuter()) {
            return parts.getFirst().rows();
        }
        try (DuckDbSession session = open()) {
            return new OuterSqlRunner(cut, plans).rows(session, window, parts);
        }
    }

    private static DuckDbSession open() {
        try {
            return POOL.open(TIMEOUT_MILLIS, () -> false);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }
}
