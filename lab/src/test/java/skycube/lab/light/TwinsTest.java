package skycube.lab.light;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import skycube.app.topology.Topology;
import skycube.cube.Span;
import skycube.lab.audit.AnswerChecker;
import skycube.lab.audit.FinalsReader;
import skycube.lab.audit.Findings;
import skycube.lab.audit.LightSiteAudit;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.load.TrafficOptions;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.testing.UsesProcesses;

/** Runs twins against real hubs, and checks every final against the records. */
@UsesProcesses
class TwinsTest {
    private static final int SITES = 10;
    private static final List<Query> QUERIES = Stream.concat(
                    QueryMixGenerator.HEADLINE.stream(),
                    Stream.of(new Query(
                            "one-twin",
                            "SELECT status, count(*) AS n FROM requests WHERE site = 's7' GROUP BY status",
                            5)))
            .map(query -> query.withWindow(5, 5).withRefresh(1))
            .toList();

    @TempDir
    Path folder;

    @Test
    void finalsAreRightAfterAFloodAndAHubsRestart() throws Exception {
        Topology topology = TopologyBuilder.localForLightSites(SITES).write(folder.resolve(Cluster.TOPOLOGY));
        LightTraffic traffic = traffic(topology);
        var findings = new Findings();
        try (var cluster = new Cluster(
                        folder.resolve(Cluster.TOPOLOGY),
                        NodeLaunchSettings.ofThisBuild().frugal(),
                        folder.resolve("data"),
                        folder.resolve("logs"));
                var sites = new LightSites(topology, traffic)) {
            cluster.startLinksAndHubsOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
            traffic.groups().forEach(group -> sites.start(group, cluster.data()));
            cluster.awaitHealthy();
            List<RegisteredQuery> queries =
                    RegisteredQuery.register(cluster.clients().hubs(), QUERIES);
            long start = Wait.next(5_000) + 5_000;
            var span = new Span(start, start + 10_000);
            for (String site : cluster.clients().siteNames()) {
                var _ = sites.play(site, span, folder);
                traffic.playlist(site).floodFrom(start / 1_000 + 5, 1);
            }
            new FinalsReader(cluster.clients().hubs(), Duration.ofMinutes(2), findings)
                    .require(queries, new Span(start, start + 5_000));
            cluster.node("east").kill();
            cluster.node("east").start();

            try (LightSiteRecords truth = traffic.truth(span, folder)) {
                new LightSiteAudit(truth, Duration.ofMinutes(6), findings)
                        .checkFinals(
                                new FinalsReader(cluster.clients().hubs(), Duration.ofMinutes(2), findings),
                                queries,
                                span);
            }
        }

        assertThat(traffic.groups()).hasSize(SITES / 2);
        assertThat(findings.examples()).isEmpty();
        assertThat(findings.counted(AnswerChecker.FINALS_CHECKED)).isEqualTo(2L * QUERIES.size());
    }

    private static LightTraffic traffic(Topology topology) {
        LightOptions options = CommandLine.populateCommand(new LightOptions(), "--sizes", "1", "--originals", "1");
        options.allowTwins(1);
        return new LightTraffic(
                topology.schema(),
                topology.layout().sites().stream()
                        .map(site -> new TwinPlan.Site(site.place(), 1, List.of(), 40))
                        .toList(),
                TrafficOptions.of(500, 300, 1),
                options,
                QUERIES);
    }
}
