package skycube.wire;

import java.util.function.LongConsumer;
import skycube.wire.codec.LearningCodec;

/**
 * Codes the frames of one chain. Each end keeps what it has learned from the earlier frames, so a decoder must see
 * every frame of its encoder, once and in order. Its memory is bounded whatever the keys.
 */
public interface FrameCodec {
    /** What sites and hubs use. */
    FrameCodec STANDARD = new LearningCodec();

    Encoder encoder();

    Decoder decoder();

    interface Encoder {
        /** Lets the frames that begin from now on use {@link Feature#SYMBOL_STREAMS}. Call it between frames. */
        default void allowSymbolStreams() {}

        /** Appends a report to the frame in the making, and returns about how many bytes it took. */
        int add(Report report);

        /** Ends the frame, which takes a byte or more even without reports. */
        byte[] finish();
    }

    interface Decoder {
        /** @throws CorruptException if the frame is damaged or out of step; the decoder is then of no more use */
        Frame decode(byte[] frame);

        /** The same, and it tells about how many bits each report took. A codec that does not know gives the same for all. */
        default Frame decode(byte[] frame, LongConsumer bitsOfReport) {
            Frame decoded = decode(frame);
            decoded.reports().forEach(_ -> bitsOfReport.accept(1));
            return decoded;
        }
    }
}
