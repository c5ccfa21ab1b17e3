package skycube.lab.codecs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.lab.codecs.FrameGenerator.Role;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Replay;
import skycube.lab.traffic.RequestSource;
import skycube.lab.traffic.Traffic;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;
import skycube.wire.Report;
import skycube.wire.StatelessFrameCodec;
import skycube.wire.codec.LearningCodec;

@Command(
        name = "codecs",
        showDefaultValues = true,
        description = "Compare the link's codecs on the same frames, for one view of each sort.")
public final class CodecsCommand implements Subcommand, Callable<Integer> {
    private static final List<Map.Entry<String, FrameCodec>> CODECS = List.of(
            Map.entry("plain", new StatelessFrameCodec()),
            Map.entry("columns", new ColumnCodec()),
            Map.entry("learning", new LearningCodec()),
            Map.entry("streams", new WithSymbolStreams(new LearningCodec())));

    /** The codec as a fleet uses it that has confirmed its format. */
    private record WithSymbolStreams(FrameCodec codec) implements FrameCodec {
        @Override
        public Encoder encoder() {
            Encoder encoder = codec.encoder();
            encoder.allowSymbolStreams();
            return encoder;
        }

        @Override
        public Decoder decoder() {
            return codec.decoder();
        }
    }

    @Option(names = "--minutes", description = "How much traffic to code, at least 2.")
    private int minutes = 4;

    @Option(names = "--rate", description = "Records a second.")
    private int rate = 200_000;

    @Option(names = "--domains", description = "How many domains there are.")
    private int domains = Profile.DEFAULT.domains();

    @Option(names = "--skew", description = "Zipf's exponent over the domains.")
    private double skew = Profile.DEFAULT.skew();

    @Option(names = "--flood", description = "The share of records with a name never seen before.")
    private double flood;

    @Option(names = "--seed", description = "Of the made-up traffic.")
    private long seed = Profile.DEFAULT.seed();

    @Option(names = "--replay", paramLabel = "FILE", description = "Take the records of this NDJSON file instead.")
    private @Nullable Path replay;

    @Option(
            names = "--frames",
            paramLabel = "FILE",
            description = "Take the frames that `trial --record` wrote instead.")
    private @Nullable Path recording;

    @Override
    public Integer call() throws IOException {
        if (recording != null) {
            playBack(RecordingCodec.read(recording));
            return 0;
        }
        if (minutes < 2 || rate < 1) {
            throw new CommandFailure("--minutes must be 2 or more, and --rate 1 or more");
        }
        List<Role> roles = SampleViews.all();
        var script = new FrameGenerator(source(), rate, roles);
        List<List<CodecTrial>> trials = roles.stream()
                .map(role -> CODECS.stream()
                        .map(codec -> new CodecTrial(codec.getValue()))
                        .toList())
                .toList();
        for (long frame = 0; frame <= minutes * 60_000 / FrameGenerator.REPORT_MILLIS; frame++) {
            List<Report> reports = script.next();
            for (int view = 0; view < roles.size(); view++) {
                for (CodecTrial trial : trials.get(view)) {
                    trial.send(reports.get(view));
                }
            }
        }
        print(roles, trials);
        return 0;
    }

    private static void playBack(List<Frame> frames) {
        System.out.printf("%-9s %s%n", "codec", RecordingBenchmark.HEADER);
        CODECS.forEach(codec ->
                System.out.printf("%-9s %s%n", codec.getKey(), RecordingBenchmark.measure(codec.getValue(), frames)));
    }

    private RequestSource source() throws IOException {
        if (replay != null) {
            return Replay.of(replay, 0);
        }
        var traffic =
                new Traffic(Profile.DEFAULT.withSeed(seed).withDomains(domains).withSkew(skew), "fra");
        traffic.flood(flood);
        return traffic;
    }

    private static void print(List<Role> roles, List<List<CodecTrial>> trials) {
        String row = "%-22s %-9s %s%n";
        System.out.printf(row, "view", "codec", "  first KB  KB/minute  encode ms  decode ms");
        for (int view = 0; view < roles.size(); view++) {
            for (int codec = 0; codec < CODECS.size(); codec++) {
                String summary = trials.get(view).get(codec).summary();
                System.out.printf(row, roles.get(view).name(), CODECS.get(codec).getKey(), summary);
            }
        }
    }
}
