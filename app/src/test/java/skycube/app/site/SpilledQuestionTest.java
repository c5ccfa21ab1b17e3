package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.BatchBuilder;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.SpillFiles;
import skycube.site.Retention;
import skycube.site.RetentionHorizon;
import skycube.site.log.state.MemoryRecords;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;
import skycube.site.views.SpanSnapshotReader;
import skycube.site.views.TooCostlyException;
import skycube.sql.Plan;
import skycube.sql.Result;
import skycube.testing.Slow;

/** Questions about 190,000 groups, whose records are spread over the whole span, at a node that has memory for a quarter of them. */
@Slow
class SpilledQuestionTest {
    private static final SiteLocation PLACE = new SiteLocation("fra", "europe");
    private static final Span SPAN = new Span(1_799_002_800_000L, 1_799_002_860_000L);
    private static final long LITTLE_MEMORY = 16 << 20;
    private static final String TOP =
            "SELECT domain, path, count(*) AS n FROM requests GROUP BY domain, path ORDER BY n DESC LIMIT 10";
    private static final MemoryRecords RECORDS = records();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                TOP,
                "SELECT site, path, sum(bytes) AS b, min(bytes) FROM requests GROUP BY site, path ORDER BY b, path DESC LIMIT 5000",
                "SELECT path, avg(bytes) FROM requests GROUP BY path HAVING count(*) > 8",
                "SELECT path, count(*) FROM requests GROUP BY path LIMIT 20",
                "SELECT path, percentile_disc(0.5) WITHIN GROUP (ORDER BY latency_us) AS p FROM requests GROUP BY path ORDER BY p LIMIT 50"
            })
    void aQuestionThatKeepsFewGroupsHasTheRowsThatItHasWithAmpleMemory(String sql) {
        var spill = new SpillFiles(folder, () -> 1L << 30, () -> {});

        List<String> rows = ask(sql, LITTLE_MEMORY, spill);

        assertThat(spill.isEmpty()).isFalse();
        assertThat(rows).isNotEmpty().isEqualTo(ask(sql, 1L << 30, spill));
    }

    @Test
    void itIsRefusedIfOnlyTheLogsReserveIsLeftOfTheDisk() {
        var spill = new SpillFiles(folder, () -> 0, () -> {});

        assertThatThrownBy(() -> ask(TOP, LITTLE_MEMORY, spill))
                .hasCauseInstanceOf(TooCostlyException.class)
                .hasMessageContaining("spare disk");
        assertThat(spill.isEmpty()).isTrue();
    }

    @Test
    void itIsRefusedIfTheGroupsThatItKeepsAreTooMany() {
        var spill = new SpillFiles(folder, () -> 1L << 30, () -> {});

        assertThatThrownBy(
                        () -> ask("SELECT path FROM requests GROUP BY path HAVING count(*) > 0", LITTLE_MEMORY, spill))
                .hasCauseInstanceOf(TooCostlyException.class);
    }

    private static List<String> ask(String sql, long memoryBytes, SpillFiles spill) {
        var settings = CubeSettings.defaults()
                .withLimits(memoryBytes, 2)
                .withoutRollUp()
                .withSpill(spill::mapIfRoomy);
        var cube = new SiteCube(new SiteCube.Parts(
                Schema.CDN,
                PLACE,
                () -> RECORDS,
                List::of,
                new MemoryPaneStore(),
                Thread::startVirtualThread,
                settings));
        cube.scanForQuestionsOn(LowPriorityThreads.newPool("question-"));
        cube.onReset(Integer.MAX_VALUE, SPAN.end());
        Plan plan = Plan.compile(Schema.CDN, sql);
        SpanSnapshotReader look = cube.look(plan.view(), SPAN);
        var groups = new LocalQueryTotals(
                plan,
                PLACE,
                look.load(some -> LocalQueryTotals.contenders(plan, PLACE, some))
                        .join());
        Result result = groups.evaluate();
        for (var ranges = groups.rangesToSplit(result); !ranges.isEmpty(); ranges = groups.rangesToSplit(result)) {
            groups.narrow(look.split(ranges).join());
            result = groups.evaluate();
        }
        assertThat(result.exact()).isTrue();
        return result.page(0, 10_000).stream()
                .map(row -> row.values().toString())
                .toList();
    }

    private static MemoryRecords records() {
        var records = new MemoryRecords();
        var random = new SplittableRandom(1);
        var retention = new Retention(86_400_000, 86_400_000, 86_400_000);
        records.seal(1, SPAN.start(), RetentionHorizon.NONE.afterSeal(SPAN.start(), 0, retention));
        for (int position = 2; position < 122; position++) {
            var batch = new BatchBuilder(Schema.CDN);
            for (int line = 0; line < 5_000; line++) {
                int key = random.nextInt(200_000);
                Long bytes = random.nextInt(9) == 0 ? null : Long.valueOf(random.nextInt(1_000));
                batch.add(
                        SPAN.start() + 500 * (position - 2),
                        "d" + key % 50,
                        "/" + key,
                        200,
                        bytes,
                        random.nextInt(1_000_000));
            }
            records.add(new PositionedBatch(position, SPAN.start(), batch.build()));
        }
        records.seal(122, SPAN.end(), records.horizon().afterSeal(SPAN.end(), 0, retention));
        return records;
    }
}
