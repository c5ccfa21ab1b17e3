package skycube.lab.codecs;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import skycube.cube.KeyedTotals;
import skycube.wire.FrameCodec;
import skycube.wire.Report;
import skycube.wire.Report.Block;

/** One codec on one chain of frames: its bytes and its times, with every frame checked against what went in. */
final class CodecTrial {
    private static final int FRAMES_PER_MINUTE = (int) (60_000 / FrameGenerator.REPORT_MILLIS);

    private final FrameCodec.Encoder encoder;
    private final FrameCodec.Decoder decoder;
    private final List<Sample> samples = new ArrayList<>();

    private record Sample(long bytes, long encodeNanos, long decodeNanos) {}

    CodecTrial(FrameCodec codec) {
        encoder = codec.encoder();
        decoder = codec.decoder();
    }

    void send(Report report) {
        long start = System.nanoTime();
        encoder.add(report);
        byte[] frame = encoder.finish();
        long encoded = System.nanoTime();
        Report received = decoder.decode(frame).reports().getFirst();
        samples.add(new Sample(frame.length, encoded - start, System.nanoTime() - encoded));
        if (!fingerprints(received).equals(fingerprints(report))) {
            throw new IllegalStateException("frame " + samples.size() + " was not decoded as it was sent");
        }
    }

    /** KB in the first minute with its seal, KB a minute after that, and the median milliseconds for a frame. */
    String summary() {
        int first = FRAMES_PER_MINUTE + 1;
        List<Sample> later = samples.subList(first, samples.size());
        return "%10.1f %10.1f %10.1f %10.1f"
                .formatted(
                        kilobytes(samples.subList(0, first)),
                        kilobytes(later) * FRAMES_PER_MINUTE / later.size(),
                        medianMillis(later, Sample::encodeNanos),
                        medianMillis(later, Sample::decodeNanos));
    }

    private static double kilobytes(List<Sample> samples) {
        return samples.stream().mapToLong(Sample::bytes).sum() / 1e3;
    }

    private static double medianMillis(List<Sample> samples, ToLongFunction<Sample> nanos) {
        return samples.stream().mapToLong(nanos).sorted().toArray()[samples.size() / 2] / 1e6;
    }

    static List<Long> fingerprints(Report report) {
        return report.blocks().stream()
                .map(Block::totals)
                .flatMap(totals -> Stream.concat(Stream.of(totals.groups()), totals.histograms().stream()))
                .map(CodecTrial::fingerprint)
                .toList();
    }

    /** A hash that the order of the cells does not change. */
    private static long fingerprint(KeyedTotals cells) {
        long sum = 0;
        for (int row = 0; row < cells.size(); row++) {
            var hash =
                    Hashing.komihash5_0().hashStream().putByteArray(cells.keys().get(row));
            for (int measure = 0; measure < cells.width(); measure++) {
                hash.putLong(cells.get(row, measure));
            }
            sum += hash.getAsLong();
        }
        return sum;
    }
}
