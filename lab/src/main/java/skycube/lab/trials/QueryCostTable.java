package skycube.lab.trials;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import skycube.cube.Span;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.traffic.Query;
import skycube.outer.cost.LinkCostEstimator;
import skycube.sql.Plan;

/** Sets what each hub has metered for each query of a trial beside what {@code explain} would estimate. */
record QueryCostTable(Setup setup, Trial trial, LightSiteRecords records) {
    String describe() throws InterruptedException {
        var estimator = new LinkCostEstimator(
                setup.layout().schema(), this::rows, setup.traffic().end());
        var text = new StringBuilder(
                "\n| query | metered kB | at the other hub | estimated | ratio |\n| --- | ---: | ---: | ---: | ---: |\n");
        for (Query query : setup.queries()) {
            double metered = trial.meteredKilobytes(0, query.name());
            List<Plan> parts = List.of(Plan.compile(setup.layout().schema(), query.sql()));
            double estimate = estimator.bytesPerSiteMinute(parts, Trial.requestFor(query)) / 1e3;
            text.append(String.format(
                    Locale.ROOT,
                    "| %s | %.1f | %.1f | %.1f | %.2f |\n",
                    query.name(),
                    metered,
                    trial.meteredKilobytes(1, query.name()),
                    estimate,
                    estimate / metered));
        }
        double sum = setup.queries().stream()
                .mapToDouble(query -> trial.meteredKilobytes(0, query.name()))
                .sum();
        return text
                + String.format(
                        Locale.ROOT,
                        "\nIn the last minute all queries were metered at %.1f kB a site, and the links carried %.1f.\n\n",
                        sum,
                        trial.lastMinuteKilobytes());
    }

    /** Light sites have no DuckDB, so the one that has their records answers. */
    private List<List<?>> rows(String sql, Span span) {
        try {
            return records.rows(sql.replaceAll("duckdb\\('([^']*)'[^)]*\\)", "$1"), span);
        } catch (SQLException e) {
            throw new IllegalStateException(sql, e);
        }
    }
}
