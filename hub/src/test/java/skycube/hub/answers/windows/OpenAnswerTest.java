package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.revisions.AnswerFreshnessCheck;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.windows.PublishDelay.LinkConditions;
import skycube.hub.asks.DecidingGroups.Blur;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerReply;
import skycube.sql.Plan;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;

/** A client polls a window that nobody follows, and whose bounds stay wide. */
final class OpenAnswerTest {
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT domain, count(*) FROM requests GROUP BY domain");
    private static final ClusterLayout LAYOUT = new ClusterLayout(
            Schema.CDN, List.of("east"), List.of(new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east")));
    private static final Span WINDOW = new Span(0, 60_000);

    private final OpenAnswer answer =
            new PendingAnswer(new SharedPlan(PLAN, Fleet.draft(LAYOUT, 1).founded(0)), WINDOW).answer();

    @Test
    void aReaderWhoHasJustMissedTheEndOfALongHoldDoesNotWaitInTheNext() {
        offer(Blur.NONE, 0);
        offer(Blur.WIDE, 13_000);
        answer.poll(at(13_900));

        CompletableFuture<AnswerReply> reply = answer.read(null, at(14_000));
        offer(Blur.WIDE, 14_000);
        answer.poll(at(14_050));

        assertThat(reply).isCompleted();
        assertThat(((AnswerReply.Found) reply.resultNow()).answer().revision()).isEqualTo("13000");
    }

    @Test
    void afterAShortHoldItWaitsForTheSitesReplies() {
        offer(Blur.NONE, 0);
        offer(Blur.NONE, 5_000);

        CompletableFuture<AnswerReply> reply = answer.read(null, at(10_000));
        offer(Blur.WIDE, 10_000);
        answer.poll(at(10_050));

        assertThat(reply).isNotDone();
    }

    private void offer(Blur blur, long millis) {
        var made = new Answer(
                WINDOW,
                String.valueOf(millis),
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new NoRows(),
                null,
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                List.of());
        var provenance = new AnswerProvenance(WINDOW.start(), false, new TreeMap<>());
        var version = new AnswerVersion(made, provenance, false, millis, AnswerFreshnessCheck.UNLIMITED);
        answer.offer(version, new WindowSites(1, List.of()), blur, LinkConditions.UNKNOWN, at(millis));
    }

    private static Now at(long millis) {
        return new Now(millis, millis);
    }

    private record NoRows() implements Rows {
        @Override
        public int count() {
            return 0;
        }

        @Override
        public long memoryBytes() {
            return 0;
        }

        @Override
        public List<Row> page(int offset, int limit) {
            return List.of();
        }
    }
}
