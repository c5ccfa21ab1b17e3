package skycube.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.lab.client.Clients;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Replay;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.Traffic;

/** What a site is sent, as a picocli mixin. */
public final class TrafficOptions {
    @Option(names = "--rate", description = "Records a second at each site (default: ${DEFAULT-VALUE}).")
    private double rate = 200_000;

    @Option(names = "--seed", description = "Decides the domains and every record (default: ${DEFAULT-VALUE}).")
    private long seed = Profile.DEFAULT.seed();

    @Option(names = "--domains", description = "How many there are (default: ${DEFAULT-VALUE}).")
    private int domains = Profile.DEFAULT.domains();

    @Option(names = "--skew", description = "Zipf's exponent over the domains (default: ${DEFAULT-VALUE}).")
    private double skew = Profile.DEFAULT.skew();

    @Option(names = "--producers", description = "Senders at each site (default: ${DEFAULT-VALUE}).")
    private int producers = 4;

    @Option(names = "--line-bytes", description = "Pad lines to this size with a field that is ignored.")
    private int lineBytes;

    @Option(
            names = "--replay",
            paramLabel = "FILE",
            description = "Send this NDJSON in a loop, with new times, instead.")
    private @Nullable Path replay;

    public static TrafficOptions of(double rate, int domains, int producers) {
        var options = new TrafficOptions();
        options.rate = rate;
        options.domains = domains;
        options.producers = producers;
        return options;
    }

    public double rate() {
        return rate;
    }

    public Profile profile() {
        return Profile.DEFAULT.withSeed(seed).withDomains(domains).withSkew(skew);
    }

    /** A site's load, not yet started, whose receipts go to a file in that folder. */
    public SiteLoadGenerator load(Clients clients, String site, Path folder) throws IOException {
        var sources = new ArrayList<SiteLoadGenerator.Lines>();
        for (int stream = 0; stream < producers; stream++) {
            sources.add(new Padded(
                    replay == null ? new Traffic(profile(), site, stream) : Replay.of(replay, stream), lineBytes));
        }
        return new SiteLoadGenerator(clients.ingestAt(site), sources, rate, folder.resolve(site + ReceiptFile.SUFFIX));
    }

    private record Padded(RequestSource source, int lineBytes) implements SiteLoadGenerator.Lines {
        @Override
        public byte[] next(int count, long fromMillis, long toMillis) {
            return source.lines(count, fromMillis, toMillis, lineBytes);
        }

        @Override
        public void flood(double share) {
            if (!(source instanceof Traffic traffic)) {
                throw new CommandFailure("a replay cannot be flooded");
            }
            traffic.flood(share);
        }
    }
}
