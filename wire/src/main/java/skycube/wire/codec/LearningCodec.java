package skycube.wire.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import skycube.cube.CorruptException;
import skycube.wire.Frame;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/**
 * Codes each cell against what both ends have learned to expect of it, and each name once. A frame is
 *
 * <pre>
 * n bytes  if it has a {@link SymbolStreamDecoder symbol stream}, the length of that and the stream; then
 *          the length of the raw bits, those bits, the range-coded reports, ending in a digest of their values, then any zeros that pay for its work
 * 4 bytes  CRC-32C, high byte first, of the previous frame's CRC followed by those n bytes; with a stream, xor {@link #STREAM_MARK}
 * </pre>
 *
 * Before the first frame stands {@link #MAGIC}, which holds the version. So damage, a frame out of turn and another
 * version all show before anything is decoded. The digest then guards against the two ends having learned differently.
 */
public final class LearningCodec implements FrameCodec {
    /** Keys and names, as {@link ModelMemory} counts them: about 750,000 domains of a view with two measures. */
    public static final long DEFAULT_MEMORY_BYTES = 36 << 20;

    /** A lane with more keys than this is large. */
    static final int LARGE_KEYS = 4_096;

    /** "SKY" and the version, which must change with anything that the models do. */
    private static final int MAGIC = 0x534b5905;

    /** It changes the checksum of a frame that has a symbol stream, so a decoder that knows none refuses the frame. */
    private static final int STREAM_MARK = 0x53594d31;

    private final long memoryBytes;
    private final DecodingLimit limit;
    private final int largeKeys;

    public LearningCodec() {
        this(DEFAULT_MEMORY_BYTES);
    }

    /** @param memoryBytes part of the format: both ends must have the same */
    public LearningCodec(long memoryBytes) {
        this(memoryBytes, DecodingLimit.NONE);
    }

    public LearningCodec(long memoryBytes, DecodingLimit limit) {
        this(memoryBytes, limit, LARGE_KEYS);
    }

    /** @param largeKeys part of the format too. A simulation lowers it, so that its few keys are coded as thousands would be. */
    public LearningCodec(long memoryBytes, DecodingLimit limit, int largeKeys) {
        this.memoryBytes = memoryBytes;
        this.limit = limit;
        this.largeKeys = largeKeys;
    }

    @Override
    public Encoder encoder() {
        return new Encoder() {
            private final ChainCoder chain = new ChainCoder(new ModelMemory(memoryBytes, largeKeys));
            private RangeEncoder coder = new RangeEncoder();
            private int checksum = MAGIC;

            @Override
            public void allowSymbolStreams() {
                coder = coder.hasSymbolStream() ? coder : new RangeEncoder(true);
            }

            @Override
            public int add(Report report) {
                int before = coder.size();
                chain.continues(coder, true);
                chain.code(report);
                return coder.size() - before;
            }

            @Override
            public byte[] finish() {
                chain.continues(coder, false);
                byte[] body = coder.finish();
                checksum = checksum(checksum, body) ^ (coder.hasUsedStream() ? STREAM_MARK : 0);
                coder = new RangeEncoder(coder.hasSymbolStream());
                return ByteBuffer.allocate(body.length + 4)
                        .put(body)
                        .putInt(checksum)
                        .array();
            }
        };
    }

    @Override
    public Decoder decoder() {
        return new Decoder() {
            private final ChainCoder chain = new ChainCoder(new ModelMemory(memoryBytes, largeKeys));
            private int checksum = MAGIC;

            @Override
            public Frame decode(byte[] frame) {
                return decode(frame, _ -> {});
            }

            @Override
            public Frame decode(byte[] frame, LongConsumer bitsOfReport) {
                RangeCoder.require(frame.length > 4, "too few bytes");
                byte[] body = Arrays.copyOf(frame, frame.length - 4);
                int expected = checksum(checksum, body);
                int found = ByteBuffer.wrap(frame).getInt(body.length);
                if (found != expected && found != (expected ^ STREAM_MARK)) {
                    throw new CorruptException("the frame is damaged or out of turn: expected checksum %08x, found %08x"
                            .formatted(expected, found));
                }
                checksum = found;
                var coder = new RangeDecoder(body, found != expected, limit);
                var reports = new ArrayList<Report>();
                for (long before = coder.bitsRead(); chain.continues(coder, false); before = coder.bitsRead()) {
                    reports.add(chain.read());
                    bitsOfReport.accept(Math.max(1, coder.bitsRead() - before));
                }
                return new Frame(reports);
            }
        };
    }

    static int checksum(int previous, byte[] body) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(4).putInt(previous).array());
        crc.update(body);
        return (int) crc.getValue();
    }
}
