package skycube.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;

/** It checks the outcome that is printed for each file, and that both hubs then have exactly the files' queries. */
@Command(name = "query-folder", description = "Lab: time `query apply` of a large folder, and again unchanged.")
public final class QueryFolderCommand implements Subcommand, Callable<Integer> {
    @Option(names = "--out", required = true, paramLabel = "DIR", description = "An empty folder.")
    private Path out = Path.of("");

    @Option(names = "--files", description = "Each is a rule for one customer (default: ${DEFAULT-VALUE}).")
    private int files = 10_000;

    @Option(names = "--sites", description = "(default: ${DEFAULT-VALUE})")
    private int sites = 1;

    @Override
    public Integer call() throws Exception {
        Path topology = Files.createDirectories(out).resolve(Cluster.TOPOLOGY);
        TopologyBuilder.local(sites).write(topology);
        Map<String, String> sqlByName = writeRules(Files.createDirectories(out.resolve("queries")));
        var launcher = NodeLaunchSettings.ofThisBuild().withHeaps(768, 2_048);
        try (var cluster = new Cluster(topology, launcher, out.resolve("data"), out.resolve("logs"))) {
            cluster.startOn(_ -> true, _ -> new Link(20, Duration.ofMillis(40)));
            cluster.awaitHealthy();
            for (String outcome : List.of("added", "unchanged", "unchanged", "unchanged")) {
                String took = Stopwatch.atHub(cluster.node("east"), () -> apply(launcher, outcome));
                System.out.printf("%,d files, %s: %s%n", files, outcome, took);
            }
            for (NodeHttpClient hub : cluster.clients().hubs()) {
                Wait.until(
                        hub + " to have the files' queries",
                        Duration.ofMinutes(1),
                        () -> sqlByName.equals(RegisteredQuery.list(hub).stream()
                                .collect(Collectors.toMap(RegisteredQuery::name, RegisteredQuery::sql))));
            }
        }
        return 0;
    }

    private Map<String, String> writeRules(Path folder) throws IOException {
        Map<String, String> sqlByName = QueryMixGenerator.oneForEachCustomer(files, Profile.DEFAULT).stream()
                .collect(Collectors.toMap(Query::name, query -> query.sql() + " HAVING count(*) > 1000"));
        for (var rule : sqlByName.entrySet()) {
            NodeHttpClient.JSON.writeValue(
                    folder.resolve(rule.getKey() + ".yaml").toFile(),
                    Map.of("sql", rule.getValue(), "window", "1m", "alert", Map.of()));
        }
        return sqlByName;
    }

    private void apply(NodeLaunchSettings launcher, String outcome) throws IOException, InterruptedException {
        var command = new ArrayList<>(launcher.command());
        command.addAll(List.of("query", "apply", "queries", "--topology", Cluster.TOPOLOGY));
        Path printed = out.resolve(outcome + ".txt");
        int exitCode = new ProcessBuilder(command)
                .directory(out.toFile())
                .redirectErrorStream(true)
                .redirectOutput(printed.toFile())
                .start()
                .waitFor();
        long lines = Files.readAllLines(printed).stream()
                .filter(line -> line.contains(outcome))
                .count();
        if (exitCode != 0 || lines != files) {
            throw new IOException("not every file was " + outcome + "; see " + printed);
        }
    }
}
