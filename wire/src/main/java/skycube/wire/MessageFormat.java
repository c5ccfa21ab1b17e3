package skycube.wire;

import com.github.luben.zstd.Zstd;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;

/**
 * How one kind of message is written and read, after its tag.
 *
 * @param maxBytesFromSite a larger message from a site is corrupt, whether it is packed or not
 */
record MessageFormat<T extends Message>(
        int tag, Class<T> type, BiConsumer<T, ByteWriter> writer, Reader<T> reader, int maxBytesFromSite) {
    /** The largest piece of a catalog holds one fleet, of the most sites with the most losses. */
    static final int MAX_PIECE_BYTES = 4_200 << 10;

    /** A vote holds such a fleet, and all claims. */
    static final int MAX_VOTE_BYTES = MAX_PIECE_BYTES + (2 << 20);

    /** Of all else that a site sends, the largest is a listing of some 33 kB. Frames have limits of their own, and padding is not kept. */
    static final int MAX_OTHER_BYTES = 64 << 10;

    interface Reader<T> {
        T read(ByteReader in, int maxUnpackedBytes);
    }

    static <T extends Message> MessageFormat<T> format(
            int tag, Class<T> type, BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader) {
        return packed(tag, type, writer, (in, _) -> reader.apply(in));
    }

    /** Makes the format of a message that has a {@linkplain #pack compressed} part. */
    static <T extends Message> MessageFormat<T> packed(
            int tag, Class<T> type, BiConsumer<T, ByteWriter> writer, Reader<T> reader) {
        return new MessageFormat<>(tag, type, writer, reader, MAX_OTHER_BYTES);
    }

    MessageFormat<T> fromSiteUpTo(int bytes) {
        return new MessageFormat<>(tag, type, writer, reader, bytes);
    }

    void write(Message message, ByteWriter out) {
        writer.accept(type.cast(message), out.oneByte(tag));
    }

    static ByteWriter writeWindow(long id, Span window, ByteWriter out) {
        StatelessValueCodec.write(window, out.fixed(id));
        return out;
    }

    static ByteWriter pack(ByteWriter out, Consumer<ByteWriter> writeBody) {
        var body = new ByteWriter();
        writeBody.accept(body);
        byte[] plain = body.toArray();
        byte[] packed = Zstd.compress(plain, 6);
        return packed.length < plain.length
                ? out.flag(true).bytes(packed)
                : out.flag(false).bytes(plain);
    }

    static ByteReader unpack(ByteReader in, int maxBytes) {
        return new ByteReader(in.flag() ? StatelessValueCodec.decompress(in.bytes(), maxBytes) : in.bytes());
    }
}
