package skycube.cube;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a group's key: its columns, one after another, in bytes that sort as the columns do.
 *
 * <pre>
 * text     its UTF-8, with 00 written as 01 01 and 01 as 01 02, then 00
 * integer  the number of bytes that follow (0 to 8), then the value, high byte first
 * </pre>
 *
 * Null is {@link NullText} or {@link Column#NULL}, and sorts last.
 */
public final class GroupKeyBuilder {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private byte[] bytes = new byte[64];
    private int length;

    /** The buffer, of which the first {@link #length} bytes count. */
    public byte[] bytes() {
        return bytes;
    }

    public int length() {
        return length;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, length);
    }

    public GroupKeyBuilder clear() {
        length = 0;
        return this;
    }

    public GroupKeyBuilder text(byte[] utf8, int from, int to) {
        reserve(2 * (to - from) + 1);
        for (int at = copyPlainWords(utf8, from, to); at < to; at++) {
            byte b = utf8[at];
            if ((b & 0xfe) == 0) {
                bytes[length++] = 1;
                b++;
            }
            bytes[length++] = b;
        }
        bytes[length++] = 0;
        return this;
    }

    public GroupKeyBuilder text(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return text(utf8, 0, utf8.length);
    }

    public GroupKeyBuilder integer(long value) {
        reserve(9);
        int size = (71 - Long.numberOfLeadingZeros(value)) / 8;
        bytes[length++] = (byte) size;
        while (size-- > 0) {
            bytes[length++] = (byte) (value >>> (8 * size));
        }
        return this;
    }

    /** Appends columns that are encoded already. */
    public GroupKeyBuilder encoded(byte[] key, int from, int to) {
        reserve(to - from);
        System.arraycopy(key, from, bytes, length, to - from);
        length += to - from;
        return this;
    }

    public GroupKeyBuilder encoded(NumberedKeySet keys, int row) {
        reserve(keys.length(row));
        keys.copy(row, bytes, length);
        length += keys.length(row);
        return this;
    }

    /** Where the column that begins at {@code at} ends. */
    public static int skip(Column.Type type, byte[] key, int at) {
        if (type == Column.Type.INTEGER) {
            return at + 1 + key[at];
        }
        int end = at;
        while (key[end] != 0) {
            end++;
        }
        return end + 1;
    }

    /** Where the first columns of a key end. */
    public static int skip(List<Column.Type> types, byte[] key) {
        int at = 0;
        for (int column = 0; column < types.size(); column++) {
            at = skip(types.get(column), key, at);
        }
        return at;
    }

    public static boolean isNull(Column.Type type, byte[] key, int at) {
        return type == Column.Type.INTEGER
                ? integerAt(key, at) == Column.NULL
                : key[at] != 0 && key[at + 1] == 0 && NullText.is(key, at, at + 1);
    }

    /** A String, a Long or null. */
    public static @Nullable Object valueAt(Column.Type type, byte[] key, int at) {
        if (isNull(type, key, at)) {
            return null;
        }
        return type == Column.Type.TEXT ? textAt(key, at) : Long.valueOf(integerAt(key, at));
    }

    /**
     * Makes one column's bytes sort the other way, with null still last. No value's bytes begin with those of another, so their
     * complements do that.
     */
    public GroupKeyBuilder reverse(Column.Type type, int from) {
        reserve(1);
        boolean isNull = isNull(type, bytes, from);
        for (int at = length++; at > from; at--) {
            bytes[at] = (byte) ~bytes[at - 1];
        }
        bytes[from] = (byte) (isNull ? 1 : 0);
        return this;
    }

    /** As {@link #skip(List, byte[])} for so many bytes that cannot be trusted. It is -1 if they do not begin with such columns. */
    public static int checkedEnd(List<Column.Type> types, byte[] key, int length) {
        int at = 0;
        for (int column = 0; column < types.size(); column++) {
            if (at >= length) {
                return -1;
            }
            if (types.get(column) == Column.Type.INTEGER) {
                at += key[at] >= 0 && key[at] <= Long.BYTES ? key[at] : length;
            } else {
                int start = at;
                while (at < length && key[at] != 0) {
                    at++;
                }
                at += endsInEscape(key, start, at) ? length : 0;
            }
            at++;
        }
        return at <= length ? at : -1;
    }

    public static long integerAt(byte[] key, int at) {
        long value = 0;
        for (int i = 1; i <= key[at]; i++) {
            value = value << 8 | (key[at + i] & 0xff);
        }
        return value;
    }

    public static String textAt(byte[] key, int at) {
        byte[] utf8 = new byte[skip(Column.Type.TEXT, key, at) - at];
        int size = 0;
        for (int next = at; key[next] != 0; next++) {
            utf8[size++] = key[next] == 1 ? (byte) (key[++next] - 1) : key[next];
        }
        return new String(utf8, 0, size, UTF_8);
    }

    /** Escapes come in pairs, so an odd number of them at the end of a text would swallow its terminator. */
    private static boolean endsInEscape(byte[] key, int start, int end) {
        int at = end;
        while (at > start && key[at - 1] == 1) {
            at--;
        }
        return (end - at) % 2 == 1;
    }

    /** Copies eight bytes at a time until one needs escaping, and returns how far it got. */
    private int copyPlainWords(byte[] utf8, int from, int to) {
        int copied = from;
        while (copied < to && to - from >= 8) {
            int at = Math.min(copied, to - 8);
            long word = (long) WORDS.get(utf8, at);
            boolean hasByteBelowTwo = (word - 0x0202020202020202L & ~word & 0x8080808080808080L) != 0;
            if (hasByteBelowTwo) {
                break;
            }
            WORDS.set(bytes, length + at - from, word);
            copied = at + 8;
        }
        length += copied - from;
        return copied;
    }

    private void reserve(int more) {
        if (length + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + more));
        }
    }
}
