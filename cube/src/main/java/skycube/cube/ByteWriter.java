package skycube.cube;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** A growing buffer of varints and byte strings, which {@link ByteReader} reads back. */
public final class ByteWriter {
    private static final VarHandle HIGHEST_FIRST =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public int size() {
        return size;
    }

    /** A buffer that is just full is not copied, since the next write will move to a larger one. */
    public byte[] toArray() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    /** Lends the buffer, of which the first {@link #size} bytes count. */
    public byte[] buffer() {
        return bytes;
    }

    /** Begins anew. What {@link #toArray} has returned stays as it is. */
    public void clear() {
        bytes = size == bytes.length ? new byte[size + 1] : bytes;
        size = 0;
    }

    public ByteWriter oneByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter flag(boolean value) {
        return oneByte(value ? 1 : 0);
    }

    /** Seven bits to a byte, lowest first. A negative number takes ten bytes. */
    public ByteWriter varint(long value) {
        if (size + MAX_VARINT_BYTES > bytes.length) {
            reserve(sizeOfVarint(value));
        }
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    public static int sizeOfVarint(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    public ByteWriter signed(long value) {
        return varint(ZigZag.encode(value));
    }

    /** Eight bytes, highest first, so that numbers that are not negative sort as their bytes do. */
    public ByteWriter fixed(long value) {
        reserve(Long.BYTES);
        HIGHEST_FIRST.set(bytes, size, value);
        size += Long.BYTES;
        return this;
    }

    public ByteWriter raw(byte[] source, int from, int length) {
        reserve(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
        return this;
    }

    public ByteWriter bytes(byte[] source) {
        return varint(source.length).raw(source, 0, source.length);
    }

    public ByteWriter text(String text) {
        return bytes(text.getBytes(UTF_8));
    }

    public <T> ByteWriter list(Collection<T> items, Consumer<T> writeItem) {
        varint(items.size());
        items.forEach(writeItem);
        return this;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
        }
    }
}
