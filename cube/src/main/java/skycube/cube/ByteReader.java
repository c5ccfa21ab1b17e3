package skycube.cube;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads what a {@link ByteWriter} wrote. It trusts no length: any flaw is a {@link CorruptException}. */
public final class ByteReader {
    private final byte[] bytes;
    private int at;

    public ByteReader(byte[] bytes) {
        this.bytes = bytes;
    }

    public int remaining() {
        return bytes.length - at;
    }

    public int oneByte() {
        require(1);
        return bytes[at++] & 0xff;
    }

    public boolean flag() {
        return oneByte() != 0;
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            int next = oneByte();
            value |= (next & 0x7fL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new CorruptException("the varint before byte " + at + " is too long");
    }

    public long signed() {
        return ZigZag.decode(varint());
    }

    /** A varint from 0 up to, but without, the limit. */
    public int below(int limit) {
        long value = varint();
        if (value < 0 || value >= limit) {
            throw new CorruptException("before byte " + at + ": expected a number below " + limit + ", found " + value);
        }
        return (int) value;
    }

    /** The number of things that follow, each of which takes a byte or more. */
    public int count() {
        return below(remaining());
    }

    public long fixed() {
        long value = 0;
        for (int i = 0; i < 8; i++) {
            value = value << 8 | oneByte();
        }
        return value;
    }

    public byte[] raw(int length) {
        require(length);
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    public void copyTo(byte[] target, int from, int length) {
        System.arraycopy(bytes, skip(length), target, from, length);
    }

    /** Passes over some bytes, and returns where in the array they begin. */
    public int skip(int length) {
        require(length);
        at += length;
        return at - length;
    }

    public byte[] bytes() {
        return raw(count());
    }

    public String text() {
        return new String(bytes(), UTF_8);
    }

    public <T> List<T> list(Supplier<T> readItem) {
        return list(remaining(), readItem);
    }

    public <T> List<T> list(int maxItems, Supplier<T> readItem) {
        var items = new ArrayList<T>();
        for (int left = below(Math.min(remaining(), maxItems + 1)); left > 0; left--) {
            items.add(readItem.get());
        }
        return items;
    }

    private void require(int length) {
        if (length < 0 || length > remaining()) {
            throw new CorruptException("at byte " + at + ": expected " + length + " more, found " + remaining());
        }
    }
}
