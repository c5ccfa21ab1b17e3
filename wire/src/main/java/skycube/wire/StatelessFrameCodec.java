package skycube.wire;

import java.util.ArrayList;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/**
 * The baseline that the lab measures other codecs against, and in which it records frames. It writes named rows of
 * varints under zstd, and remembers nothing between frames. No node uses it.
 */
public final class StatelessFrameCodec implements FrameCodec {
    @Override
    public Encoder encoder() {
        return new Encoder() {
            private ByteWriter frame = new ByteWriter();

            @Override
            public int add(Report report) {
                var out = new ByteWriter();
                StatelessValueCodec.write(report, out);
                byte[] packed = StatelessValueCodec.compress(out.toArray());
                frame.bytes(packed);
                return packed.length;
            }

            @Override
            public byte[] finish() {
                byte[] bytes = frame.varint(0).toArray();
                frame = new ByteWriter();
                return bytes;
            }
        };
    }

    @Override
    public Decoder decoder() {
        return frame -> {
            var reports = new ArrayList<Report>();
            for (var in = new ByteReader(frame); in.remaining() > 1; ) {
                reports.add(StatelessValueCodec.readReport(new ByteReader(StatelessValueCodec.decompress(in.bytes()))));
            }
            return new Frame(reports);
        };
    }
}
