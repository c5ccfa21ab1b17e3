package skycube.site.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.BatchCodec;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.cube.SiteLocation;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Receipt;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteSchema;
import skycube.site.SiteTime;
import skycube.site.ingest.BodyCompression;
import skycube.site.ingest.Format;
import skycube.site.ingest.IngestService;
import skycube.site.ingest.ServicePeriodCheck;
import skycube.site.log.state.Command;
import skycube.site.log.state.CommandCodec;
import skycube.site.log.state.OutcomeCodec;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.DrainedTimes;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.SignedEntry;

/** A follower parses by what it has applied, and forwards to a leader whose own newest proposals are not committed yet. */
class OutdatedBatchGuardTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final Column.Field COST = new Column.Field("cost", Column.Type.INTEGER, 5, true);
    private static final FleetSite SITE = new FleetSite(
            new SiteLocation("fra", "europe"),
            List.of(),
            0,
            NOW + 5_000,
            Optional.empty(),
            List.of(),
            DrainedTimes.NONE);

    private final List<Submission> proposed = new ArrayList<>();
    private final OutdatedBatchGuard leader = new OutdatedBatchGuard(this::propose, () -> Catalog.EMPTY, () -> NOW);
    private Catalog atFollower = Catalog.EMPTY;
    private Runnable afterForwarding = () -> {};
    private final SiteSchema schema = new SiteSchema(Schema.CDN, () -> atFollower);
    private final ServicePeriodCheck service = new ServicePeriodCheck(Schema.CDN, () -> SITE, () -> NOW, this::forward);
    private final IngestService follower = new IngestService(schema, () -> SiteTime.exactly(NOW), service::append, 0);

    @BeforeEach
    void begin() {
        leader.judgeBy(new OutdatedBatchRule(schema, service));
    }

    @Test
    void aFollowerThatHasNotHeardOfAFieldSavesNothing() throws IOException {
        var _ = leader.remember(fleetWithCost(), () -> NOW);

        assertThat(send()).isEqualTo(Refusal.OUTDATED);
        assertThat(proposed).isEmpty();
    }

    @Test
    void ifItCatchesUpMeanwhileItParsesTheBodyAgainAndKeepsTheValue() throws IOException {
        var _ = leader.remember(fleetWithCost(), () -> NOW);
        afterForwarding = () -> atFollower = Catalog.EMPTY.with(fleetWithCost());

        assertThat(send()).isInstanceOf(Receipt.class);
        assertThat(proposed)
                .singleElement()
                .satisfies(one -> assertThat(one.batch().integers(COST)).startsWith(7));
    }

    @Test
    void noBatchFollowsTheSealThatEndsTheTimeInService() throws IOException {
        assertThat(send()).isInstanceOf(Receipt.class);
        var _ = leader.seal(new Command.Seal(SITE.until(), 0));

        assertThat(send()).isEqualTo(Refusal.OUTDATED);
        assertThat(proposed).hasSize(1);
    }

    private static List<SignedEntry> fleetWithCost() {
        var fields = new ArrayList<>(Schema.CDN.fields());
        fields.add(COST);
        Schema grown = SchemaGrowth.grown(Schema.CDN, new Schema("requests", fields, Schema.CDN.levels()), _ -> false);
        return SignedEntry.unsigned(List.of(Fleet.draft(new ClusterLayout(grown, List.of(), List.of()), 1)));
    }

    private Outcome send() throws IOException {
        String line = """
                {"ts":%d,"domain":"a","path":"/","status":200,"bytes":1,"latency_us":1,"cost":7}""".formatted(NOW);
        return follower.take(new IngestService.Request(
                new ByteArrayInputStream(line.getBytes(UTF_8)), Format.NDJSON, BodyCompression.IDENTITY, null, "test"));
    }

    private CompletableFuture<Outcome> forward(Submission batch) {
        byte[] command = CommandCodec.encode(new Command.Save(batch, BatchCodec.encode(batch.batch())));
        CompletableFuture<byte[]> outcome = leader.save(batch, command);
        afterForwarding.run();
        return outcome.thenApply(OutcomeCodec::decode);
    }

    private CompletableFuture<byte[]> propose(byte[] command) {
        if (CommandCodec.decode(Schema.CDN, command) instanceof Command.Save save) {
            proposed.add(save.submission());
            return CompletableFuture.completedFuture(OutcomeCodec.encode(new Receipt(2, 1, 0, NOW, List.of(), 0)));
        }
        return new CompletableFuture<>();
    }
}
