package skycube.lab.trials;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.cube.Schema;
import skycube.lab.light.ReelRecords;
import skycube.lab.light.TotalledBatches;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Replay;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.Traffic;
import skycube.lab.traffic.TrafficWithClients;

/** What a trial's sites are sent, as a picocli mixin. */
final class TrialTrafficOptions {
    /** Named as they are typed. */
    private enum FloodKeys {
        domains,
        paths
    }

    @Option(
            names = "--reels",
            description = "How many sites weigh the domains in their own way. Default: ${DEFAULT-VALUE}.")
    private int reelCount = 1;

    @Option(names = "--rate", description = "Records a second at each site. Default: ${DEFAULT-VALUE}.")
    private int rate = 200_000;

    @Option(names = "--skew", description = "Default: ${DEFAULT-VALUE}.")
    private double skew = Profile.DEFAULT.skew();

    @Option(names = "--domains", description = "Default: ${DEFAULT-VALUE}.")
    private int domains = Profile.DEFAULT.domains();

    @Option(names = "--names", paramLabel = "FILE", description = "The domains' names, one a line, the busiest first.")
    private @Nullable Path names;

    @Option(
            names = "--fresh",
            description = "Play no second of records twice, as queries by path or client need. Give each site a reel.")
    private boolean isFresh;

    @Option(
            names = "--flood-of",
            description = "A flood has new `domains`, or new `paths` at the usual domains. Default: ${DEFAULT-VALUE}.")
    private FloodKeys floodKeys = FloodKeys.domains;

    @Option(names = "--clients", description = "Add the column `client`, which has each request's address.")
    private boolean hasClients;

    @Option(names = "--replay", paramLabel = "FILE", description = "Play the records of this NDJSON file instead.")
    private @Nullable Path replay;

    Schema schema() {
        return hasClients ? TrafficWithClients.SCHEMA : Schema.CDN;
    }

    Profile profile(long seed) throws IOException {
        Profile profile = Profile.DEFAULT.withSeed(seed).withSkew(skew).withDomains(domains);
        return names == null
                ? profile
                : profile.withNames(Files.readAllLines(names).stream()
                        .filter(name -> !name.isBlank())
                        .distinct()
                        .limit(domains)
                        .toList());
    }

    List<TotalledBatches> reels(Profile profile, int seconds) throws IOException {
        if (replay != null && hasClients) {
            throw new CommandFailure(
                    "--clients makes up addresses for made-up records, so it does not go with --replay");
        }
        Optional<Replay> recorded = replay == null ? Optional.empty() : Optional.of(Replay.of(replay, 0));
        return IntStream.range(0, reelCount)
                .mapToObj(reel -> new TotalledBatches(new ReelRecords(
                        isFresh ? seconds : ReelRecords.USUAL_BATCHES,
                        rate,
                        batch -> recorded.isPresent()
                                ? recorded.get().from((long) batch * rate)
                                : withClients(new Traffic(profile, "reel-" + reel, batch), "reel-" + reel, batch),
                        (site, second) -> withClients(flood(profile, site, second), site, second),
                        isFresh ? OptionalLong.of(Setup.START / 1_000) : OptionalLong.empty())))
                .toList();
    }

    private Traffic flood(Profile profile, String site, long second) {
        return switch (floodKeys) {
            case domains -> Traffic.floodOfDomains(profile, site, second);
            case paths -> Traffic.floodOfPaths(profile, site, second);
        };
    }

    private RequestSource withClients(Traffic traffic, String site, long second) {
        return hasClients ? new TrafficWithClients(traffic, site, second, rate) : traffic;
    }
}
