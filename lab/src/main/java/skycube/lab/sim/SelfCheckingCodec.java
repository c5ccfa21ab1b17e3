package skycube.lab.sim;

import skycube.cube.CorruptException;
import skycube.wire.FrameCodec;
import skycube.wire.Report;

/**
 * Decodes each frame as soon as it is made, and ends the run if that fails. A hub would only call the frame damaged, and the new chain
 * would hide that the codec's two ends had come to differ.
 */
record SelfCheckingCodec(FrameCodec real) implements FrameCodec {
    @Override
    public Encoder encoder() {
        Encoder encoder = real.encoder();
        Decoder decoder = real.decoder();
        return new Encoder() {
            @Override
            public void allowSymbolStreams() {
                encoder.allowSymbolStreams();
            }

            @Override
            public int add(Report report) {
                return encoder.add(report);
            }

            @Override
            public byte[] finish() {
                byte[] frame = encoder.finish();
                try {
                    var _ = decoder.decode(frame);
                } catch (CorruptException e) {
                    throw new AssertionError("an undamaged frame cannot be decoded", e);
                }
                return frame;
            }
        };
    }

    @Override
    public Decoder decoder() {
        return real.decoder();
    }
}
