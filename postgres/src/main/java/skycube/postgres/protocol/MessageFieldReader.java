package skycube.postgres.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static skycube.postgres.protocol.SqlState.PROTOCOL_VIOLATION;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one message. Whatever does not fit is a {@link PostgresError}. */
final class MessageFieldReader {
    private final ByteBuffer bytes;

    MessageFieldReader(byte[] bytes) {
        this.bytes = ByteBuffer.wrap(bytes);
    }

    static String utf8(byte[] bytes) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.error(
                    "the text is not UTF-8; set the client's encoding to UTF8");
        }
    }

    byte int8() {
        return having(Byte.BYTES).get();
    }

    int unsigned16() {
        return having(Short.BYTES).getChar();
    }

    int int32() {
        return having(Integer.BYTES).getInt();
    }

    long int64() {
        return having(Long.BYTES).getLong();
    }

    /** It ends with a zero. */
    String text() {
        int end = bytes.position();
        while (end < bytes.limit() && bytes.get(end) != 0) {
            end++;
        }
        String text = utf8(take(end - bytes.position()));
        int8();
        return text;
    }

    /** It begins with its length, which is -1 for null. */
    byte @Nullable [] value() {
        int length = int32();
        return length == -1 ? null : take(length);
    }

    /** It begins with its count. */
    <T extends @Nullable Object> List<T> list(Supplier<T> item) {
        var items = new ArrayList<T>();
        for (int left = unsigned16(); left > 0; left--) {
            items.add(item.get());
        }
        return items;
    }

    /** Returns what was read, if that was all. */
    <T> T whole(T read) {
        if (bytes.hasRemaining()) {
            throw PROTOCOL_VIOLATION.error("a message has " + bytes.remaining() + " bytes after its last field");
        }
        return read;
    }

    private byte[] take(int length) {
        ByteBuffer source = having(length);
        byte[] taken = new byte[length];
        source.get(taken);
        return taken;
    }

    private ByteBuffer having(int length) {
        if (length < 0 || length > bytes.remaining()) {
            throw PROTOCOL_VIOLATION.error("a message ends within one of its fields");
        }
        return bytes;
    }
}
