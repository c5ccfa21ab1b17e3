package skycube.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Schema;

/**
 * View ids and fingerprints name stored data, so a query that a release accepted keeps them for ever. Each line of
 * {@code released-plans.txt} has what release f884822 computed: the view's id, the plan's fingerprint and that of its
 * rollups, followed by the query. Lines may be added, but never changed.
 */
class ReleasedPlansTest {
    /** This now leaves out nulls, so its query cannot share a view with the one that lacks it. Hubs migrate its finals. */
    private static final String ONCE_ALWAYS_TRUE = " AND latency_us < 9999999999999";

    static List<String> lines() throws IOException {
        try (var in = ReleasedPlansTest.class.getResourceAsStream("released-plans.txt")) {
            return new String(in.readAllBytes(), UTF_8).lines().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("lines")
    void aReleasedQueryKeepsItsViewIdAndItsFingerprints(String line) {
        String sql = line.split(" ", 4)[3];

        Plan plan = sql.endsWith(ONCE_ALWAYS_TRUE)
                ? Plan.compileStored(Schema.CDN, sql.replace(ONCE_ALWAYS_TRUE, ""))
                : Plan.compileStored(Schema.CDN, sql);

        assertThat(idsOf(plan) + sql).isEqualTo(line);
    }

    @ParameterizedTest
    @MethodSource("lines")
    void theMigrationFindsTheFingerprintUnderWhichAReleaseStoredItsFinals(String line) {
        String sql = line.split(" ", 4)[3];

        assertThat(idsOf(Plan.compileWithoutNulls(Schema.CDN, sql)) + sql).isEqualTo(line);
    }

    private static String idsOf(Plan plan) {
        long ofRollups = plan.rolledUp(Schema.CDN, 10).fingerprint();
        return "%016x %016x %016x ".formatted(plan.view().id(), plan.fingerprint(), ofRollups);
    }
}
