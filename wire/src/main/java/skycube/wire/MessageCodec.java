package skycube.wire;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.wire.PeerMessage.Relayed;

/**
 * Turns messages into bytes and back. A message is a tag, and then what its {@link MessageFormat} writes. TLS guards the bytes
 * against damage, and {@link SessionMessage.Hello} carries the protocol's versions.
 */
public final class MessageCodec {
    static final int RELAYED = 10;

    static final List<MessageFormat<?>> FORMATS = Stream.of(
                    SessionMessageFormats.ALL,
                    CatalogMessageFormats.ALL,
                    FrameMessageFormats.ALL,
                    OrderMessageFormats.ALL,
                    FlowMessageFormats.ALL,
                    TailMessageFormats.ALL,
                    FleetMessageFormats.ALL,
                    PeerMessageFormats.ALL,
                    CopyMessageFormats.ALL)
            .flatMap(List::stream)
            .toList();

    private static final Map<Integer, MessageFormat<?>> BY_TAG =
            FORMATS.stream().collect(toUnmodifiableMap(MessageFormat::tag, format -> format));
    private static final Map<Class<?>, MessageFormat<?>> BY_TYPE =
            FORMATS.stream().collect(toUnmodifiableMap(MessageFormat::type, format -> format));

    private MessageCodec() {}

    public static byte[] encode(Message message) {
        var out = new ByteWriter();
        write(message, out);
        return out.toArray();
    }

    /** @throws CorruptException if the bytes are no message */
    public static Message decode(byte[] bytes) {
        return decode(bytes, StatelessValueCodec.MAX_PLAIN_BYTES);
    }

    /** The same for a sender that is not trusted. What is larger than a site's messages can be, packed or not, is corrupt. */
    public static Message decodeFromSite(byte[] bytes) {
        int tag = new ByteReader(bytes).oneByte();
        int maxBytes = formatOf(tag).maxBytesFromSite();
        if (bytes.length > maxBytes) {
            throw new CorruptException("a site sends no message of " + bytes.length + " bytes with the tag " + tag);
        }
        // A site relays only votes, and those are not packed.
        return decode(bytes, tag == RELAYED ? MessageFormat.MAX_OTHER_BYTES : maxBytes);
    }

    /** Whether those bytes have the tag of that type. The rest of them is not read. */
    static boolean isOfType(byte[] bytes, Class<? extends Message> type) {
        return bytes.length > 0 && BY_TAG.get(Byte.toUnsignedInt(bytes[0])) == BY_TYPE.get(type);
    }

    static void write(Message message, ByteWriter out) {
        Objects.requireNonNull(BY_TYPE.get(message.getClass())).write(message, out);
    }

    private static Message decode(byte[] bytes, int maxUnpackedBytes) {
        var in = new ByteReader(bytes);
        int tag = in.oneByte();
        return tag == RELAYED
                ? new Relayed(in.text(), formatOf(in.oneByte()).reader().read(in, maxUnpackedBytes))
                : formatOf(tag).reader().read(in, maxUnpackedBytes);
    }

    private static MessageFormat<?> formatOf(int tag) {
        MessageFormat<?> format = BY_TAG.get(tag);
        if (format == null) {
            throw new CorruptException("no message has the tag " + tag + " here");
        }
        return format;
    }
}
