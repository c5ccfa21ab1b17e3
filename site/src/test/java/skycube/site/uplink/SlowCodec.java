package skycube.site.uplink;

import java.util.function.Consumer;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/** The standard codec, with which a test can let time pass for each report that is encoded. */
record SlowCodec(Consumer<Report> takeTime) implements FrameCodec {
    @Override
    public Encoder encoder() {
        Encoder real = STANDARD.encoder();
        return new Encoder() {
            @Override
            public int add(Report report) {
                takeTime.accept(report);
                return real.add(report);
            }

            @Override
            public byte[] finish() {
                return real.finish();
            }
        };
    }

    @Override
    public Decoder decoder() {
        return STANDARD.decoder();
    }
}
