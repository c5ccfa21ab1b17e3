package skycube.hub.answers.evaluating;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;

final class EvaluationQueueTest {
    private final EvaluationQueue queue = new EvaluationQueue(10, 100);

    @Test
    void aTurnThatComesLateTakesMoreWindowsUpToALimit() {
        var layout = new ClusterLayout(
                Schema.CDN,
                List.of("east"),
                List.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east")));
        var plan =
                new SharedPlan(Plan.compile(Schema.CDN, "SELECT count(*) AS n FROM requests"), Fleet.draft(layout, 1));
        LongStream.range(0, 200).forEach(start -> queue.add(plan.open(new Span(5_000 * start, 5_000 * (start + 1)))));

        assertThat(LongStream.of(0, 50, 550, 60_000).mapToObj(this::takenAt)).containsExactly(10, 10, 20, 40);
    }

    private int takenAt(long millis) {
        var chosen = new ArrayList<PendingAnswer>();
        queue.takeInto(chosen, true, new Now(millis, millis));
        return chosen.size();
    }
}
