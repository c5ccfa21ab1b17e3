package skycube.lab.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.lab.client.Clients;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.QueryMixGenerator;

@Command(name = "record", description = "Lab: follow the standing queries at every hub, and record what came and when.")
public final class RecordCommand implements Subcommand, Callable<Integer> {
    @Option(names = "--topology", required = true, paramLabel = "FILE")
    private Path topology = Path.of("");

    @Option(names = "--out", paramLabel = "DIR", description = "Where the recording goes (default: here).")
    private Path out = Path.of(".");

    @Option(
            names = "--seconds",
            description = "How long. Go on for 15 s after the load ends (default: ${DEFAULT-VALUE}).")
    private long seconds = 90;

    @Option(names = "--register", paramLabel = "N", description = "First register that many of the lab's queries.")
    private int register;

    @Option(names = "--only", paramLabel = "REGEX", description = "Follow the queries whose names match.")
    private Pattern only = Pattern.compile(".*");

    @Override
    public Integer call() throws IOException, InterruptedException {
        Clients clients = Clients.of(topology);
        RegisteredQuery.register(clients.hubs(), QueryMixGenerator.mix(register, Profile.DEFAULT, clients.places()));
        List<RegisteredQuery> queries = RegisteredQuery.list(clients.hubs().getFirst()).stream()
                .filter(query -> only.matcher(query.name()).matches())
                .toList();
        try (var _ = new Recorder(clients, queries, Duration.ofSeconds(1), out)) {
            Thread.sleep(Duration.ofSeconds(seconds));
        }
        System.out.println(
                "Followed " + queries.size() + " queries into " + out.resolve(RecordingEntry.FILE_NAME) + ".");
        return 0;
    }
}
