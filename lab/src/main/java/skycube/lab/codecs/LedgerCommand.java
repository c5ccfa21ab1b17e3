package skycube.lab.codecs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;
import skycube.app.hub.RocksStore;
import skycube.cube.Now;
import skycube.hub.ledger.WindowStore;
import skycube.hub.model.HubCapacity;
import skycube.hub.model.WorkerPool;
import skycube.wire.Frame;
import skycube.wire.FrameChainId;
import skycube.wire.FrameCodec;
import skycube.wire.FrameMessage.Progress;
import skycube.wire.LogHistory;
import skycube.wire.Report;

@Command(
        name = "ledger",
        showDefaultValues = true,
        description =
                "Lab: time the decoding, applying and storing of recorded frames, as if many sites had sent them.")
public final class LedgerCommand implements Subcommand, Callable<Integer> {
    private static final LogHistory LOG = LogHistory.EMPTY.with(new LogHistory.Epoch(1, 0, 0, 0, false));

    /** @param second a light site's position is the second at which it was cut */
    private record Coded(byte[] frame, long second) {}

    @Parameters(index = "0", paramLabel = "FILE", description = "What `trial --record` wrote of a calm run.")
    private Path recording = Path.of("");

    @Parameters(index = "1", paramLabel = "DIR", description = "A new folder for the store.")
    private Path folder = Path.of("");

    @Option(names = "--sites", description = "How many sites send those frames.")
    private int sites = 60;

    @Option(names = "--batch", description = "How many sites' frames share a commit.")
    private int batch = 15;

    private long decodeNanos;

    @Override
    public Integer call() throws IOException {
        List<Coded> frames = encode(RecordingCodec.read(recording));
        var decoders =
                Stream.generate(FrameCodec.STANDARD::decoder).limit(sites).toList();
        try (var store = RocksStore.open(Files.createDirectory(folder))) {
            var windows = new WindowStore(store, WorkerPool.NONE, HubCapacity.USUAL, new Now(0, 0));
            windows.setPacking(true);
            int first = frames.size() / 3;
            play(frames, 0, first, decoders, windows);
            decodeNanos = 0;
            long thread = RecordingBenchmark.cpuNanos();
            long process = processNanos();
            play(frames, first, frames.size(), decoders, windows);
            double nanos = 1e9 * (frames.getLast().second - frames.get(first).second);
            System.out.printf(
                    "cores: %.3f to decode, %.3f to apply and store, %.3f for the whole process%n",
                    decodeNanos / nanos,
                    (RecordingBenchmark.cpuNanos() - thread - decodeNanos) / nanos,
                    (processNanos() - process) / nanos);
        }
        return 0;
    }

    private void play(List<Coded> frames, int from, int to, List<FrameCodec.Decoder> decoders, WindowStore windows) {
        for (int number = from; number < to; number++) {
            Coded coded = frames.get(number);
            var arrivals = new ArrayList<WindowStore.Arrival>();
            for (int site = 0; site < sites; site++) {
                arrivals.add(arrival("s" + site, number, coded, decoders.get(site)));
                if (arrivals.size() == batch || site == sites - 1) {
                    windows.commit(List.copyOf(arrivals), _ -> 1);
                    arrivals.clear();
                }
            }
            if (number == 0 || frames.get(number - 1).second < coded.second) {
                long time = 1_000 * coded.second;
                windows.tidy(
                        id -> id.window().end() > time - WindowStore.LINGER_MILLIS,
                        _ -> List.of(),
                        (_, _) -> false,
                        Long.MAX_VALUE,
                        new Now(time, time));
            }
        }
    }

    private WindowStore.Arrival arrival(String site, int number, Coded coded, FrameCodec.Decoder decoder) {
        decodeNanos -= RecordingBenchmark.cpuNanos();
        Frame frame = decoder.decode(coded.frame);
        decodeNanos += RecordingBenchmark.cpuNanos();
        long time = 1_000 * coded.second;
        var progress = new Progress(coded.second, 0, time, time, 0, 0);
        return new WindowStore.Arrival(
                site,
                new FrameChainId(1, 0),
                number,
                progress,
                Optional.of(LOG).filter(_ -> number == 0),
                _ -> time,
                frame);
    }

    private static List<Coded> encode(List<Frame> frames) {
        FrameCodec.Encoder encoder = FrameCodec.STANDARD.encoder();
        var coded = new ArrayList<Coded>();
        for (Frame frame : frames) {
            frame.reports().forEach(encoder::add);
            frame.reports().stream()
                    .mapToLong(Report::position)
                    .max()
                    .ifPresent(second -> coded.add(new Coded(encoder.finish(), second)));
        }
        return coded;
    }

    private static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
