package skycube.hub.answers.windows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.MemoryStore;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.revisions.AnswerVersion;
import skycube.hub.answers.stored.FinalAnswerStore;
import skycube.hub.answers.stored.FinalStorageFormat;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.model.Answer.Coverage;
import skycube.hub.model.AnswerReply;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/** Finals and revisions that a hub made under another fleet. Here ams retired at 60 s, and syd was written off at 100 s. */
final class OtherFleetTest {
    private static final Plan PLAN = Plan.compile(Schema.CDN, "SELECT count(*) FROM requests");
    private static final Span BEFORE_WRITE_OFF = new Span(60_000, 70_000);
    private static final Span AFTER_WRITE_OFF = new Span(120_000, 130_000);

    private final SharedPlan sharedPlan = new SharedPlan(PLAN, fleet());

    @Test
    void aFinalIsCopiedOnlyIfTheFleetAllowsItsSites() {
        assertThat(sharedPlan.mayBeFinalWith(List.of("fra"), BEFORE_WRITE_OFF)).isTrue();
        assertThat(sharedPlan.mayBeFinalWith(List.of("fra", "syd"), BEFORE_WRITE_OFF))
                .isTrue();

        assertThat(sharedPlan.mayBeFinalWith(List.of("syd"), BEFORE_WRITE_OFF)).isFalse();
        assertThat(sharedPlan.mayBeFinalWith(List.of("ams", "fra"), BEFORE_WRITE_OFF))
                .isFalse();
        assertThat(sharedPlan.mayBeFinalWith(List.of("fra", "syd"), AFTER_WRITE_OFF))
                .isFalse();
    }

    @Test
    void aFinalDoesNotFollowARevisionThatHadMoreUnlessItSaysWhy() {
        var finals = new FinalAnswerStore(new MemoryStore());
        finals.putLastingHeading(
                PLAN.fingerprint(),
                AFTER_WRITE_OFF,
                FinalStorageFormat.beginHeading(0, 1, List.of(new Coverage("fra", 9, true, 0, Set.of(), false, 0)))
                        .toArray());
        AnswerVersion answer = AnswerVersion.ofFinal(
                sharedPlan.finalAnswer(AFTER_WRITE_OFF, finals).orElseThrow());

        assertThat(answer.asFinalAfter(revision("fra", 9))).isInstanceOf(AnswerReply.Found.class);
        assertThat(answer.asFinalAfter(revision("syd", 9))).isInstanceOf(AnswerReply.Found.class);

        assertThat(answer.asFinalAfter(revision("fra", 10))).isInstanceOf(AnswerReply.NotYet.class);
        assertThat(answer.asFinalAfter(revision("ams", 9))).isInstanceOf(AnswerReply.NotYet.class);
    }

    private static AnswerProvenance revision(String site, long through) {
        return AnswerProvenance.of(
                AFTER_WRITE_OFF,
                List.of(new SiteContribution(new SiteLocation(site, "world"), through, 0, false, null)),
                _ -> 0);
    }

    private static Fleet fleet() {
        List<ClusterLayout.Site> sites = Stream.of("ams", "fra", "syd")
                .map(name -> new ClusterLayout.Site(new SiteLocation(name, "world"), "east"))
                .toList();
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), sites), 1);
        return fleet.with(fleet.site("ams").orElseThrow().withTimes(Long.MIN_VALUE, 60_000))
                .with(fleet.site("syd").orElseThrow().with(new FleetSite.WriteOff(0, 100_000)));
    }
}
