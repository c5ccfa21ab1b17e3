package skycube.lab.codecs;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;

/** Measures one codec on a {@link RecordingCodec}. Many decoders take turns, so each finds the caches as cold as it would at a hub. */
final class RecordingBenchmark {
    static final String HEADER = "  all kB  later kB   reports      cells  encode ms  decode ms";

    private static final int DECODERS = 16;

    private RecordingBenchmark() {}

    /** All figures but the first leave out the first third of the frames, in which names are spelled and code is compiled. */
    static String measure(FrameCodec codec, List<Frame> frames) {
        int first = frames.size() / 3;
        FrameCodec.Encoder encoder = codec.encoder();
        List<byte[]> early = encode(encoder, frames.subList(0, first));
        List<Frame> rest = frames.subList(first, frames.size());
        long began = cpuNanos();
        List<byte[]> later = encode(encoder, rest);
        long encodeNanos = cpuNanos() - began;
        check(codec.decoder(), Stream.concat(early.stream(), later.stream()).toList(), frames);
        List<FrameCodec.Decoder> decoders =
                Stream.generate(codec::decoder).limit(DECODERS).toList();
        decode(decoders, early);
        began = cpuNanos();
        decode(decoders, later);
        long decodeNanos = (cpuNanos() - began) / DECODERS;
        var reports = rest.stream().flatMap(frame -> frame.reports().stream()).toList();
        long cells = reports.stream()
                .flatMap(report -> report.blocks().stream())
                .mapToLong(block -> block.totals().size())
                .sum();
        return "%8.1f %9.1f %9d %10d %10.1f %10.1f"
                .formatted(
                        kilobytes(early) + kilobytes(later),
                        kilobytes(later),
                        reports.size(),
                        cells,
                        encodeNanos / 1e6,
                        decodeNanos / 1e6);
    }

    private static List<byte[]> encode(FrameCodec.Encoder encoder, List<Frame> frames) {
        var coded = new ArrayList<byte[]>();
        for (Frame frame : frames) {
            frame.reports().forEach(encoder::add);
            coded.add(encoder.finish());
        }
        return coded;
    }

    private static void decode(List<FrameCodec.Decoder> decoders, List<byte[]> coded) {
        coded.forEach(frame -> decoders.forEach(decoder -> decoder.decode(frame)));
    }

    private static void check(FrameCodec.Decoder decoder, List<byte[]> coded, List<Frame> frames) {
        for (int frame = 0; frame < frames.size(); frame++) {
            if (!fingerprints(decoder.decode(coded.get(frame))).equals(fingerprints(frames.get(frame)))) {
                throw new IllegalStateException("frame " + frame + " was not decoded as it was sent");
            }
        }
    }

    private static List<List<Long>> fingerprints(Frame frame) {
        return frame.reports().stream().map(CodecTrial::fingerprints).toList();
    }

    private static double kilobytes(List<byte[]> coded) {
        return coded.stream().mapToLong(frame -> frame.length).sum() / 1e3;
    }

    static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
