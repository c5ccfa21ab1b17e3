package skycube.cube.columns;

import java.math.BigInteger;
import java.util.Arrays;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.PooledZstd;
import skycube.cube.ZigZag;

/**
 * Packs a run of longs. Each is {@code base + step * n}. The numbers n, or their differences if those are smaller, are cut into planes: first
 * everybody's lowest byte, then the next, and so on. Zstd codes each plane by itself, since the high ones are nearly constant.
 *
 * <pre>
 * base step isDifferences planes (isCompressed bytes)*
 * </pre>
 */
final class BytePlanes {
    private BytePlanes() {}

    /** @param compresses false for bytes that are only passed on */
    static void write(long[] values, boolean compresses, ByteWriter out) {
        long base = Long.MAX_VALUE;
        for (long value : values) {
            base = Math.min(base, value);
        }
        long step = commonStep(values, base);
        long[] plain = new long[values.length];
        long[] differences = new long[values.length];
        long savedBits = 0;
        for (int row = 0; row < values.length; row++) {
            plain[row] = step == 1 ? values[row] - base : (values[row] - base) / step;
            differences[row] = ZigZag.encode(plain[row] - (row == 0 ? 0 : plain[row - 1]));
            savedBits += Long.numberOfLeadingZeros(differences[row]) - Long.numberOfLeadingZeros(plain[row]);
        }
        out.signed(base).varint(step).flag(savedBits > 0);
        writePlanes(savedBits > 0 ? differences : plain, compresses, out);
    }

    /** Gives the first {@code wanted} of that many rows. */
    static long[] read(int rows, int wanted, ByteReader in) {
        long base = in.signed();
        long step = in.varint();
        boolean isDifferences = in.flag();
        long[] values = new long[wanted];
        for (int plane = 0, planes = in.below(Long.BYTES + 1); plane < planes; plane++) {
            addPlane(readBytes(rows, in), plane * Byte.SIZE, values);
        }
        if (isDifferences) {
            long last = base;
            for (int row = 0; row < values.length; row++) {
                last += step * ZigZag.decode(values[row]);
                values[row] = last;
            }
        } else if (base != 0 || step != 1) {
            for (int row = 0; row < values.length; row++) {
                values[row] = base + step * values[row];
            }
        }
        return values;
    }

    private static void addPlane(byte[] plane, int shift, long[] values) {
        for (int row = 0; row < values.length; row++) {
            values[row] |= (plane[row] & 0xffL) << shift;
        }
    }

    static void writeBytes(byte[] plain, boolean compresses, ByteWriter out) {
        byte[] packed = compresses ? PooledZstd.compress(plain, 0, plain.length) : plain;
        boolean isSmaller = packed.length < plain.length;
        out.flag(isSmaller).bytes(isSmaller ? packed : plain);
    }

    static byte[] readBytes(int length, ByteReader in) {
        boolean isCompressed = in.flag();
        byte[] bytes = in.bytes();
        return isCompressed ? PooledZstd.decompress(bytes, 0, bytes.length, length) : bytes;
    }

    private static void writePlanes(long[] numbers, boolean compresses, ByteWriter out) {
        long allBits = Arrays.stream(numbers).reduce(0, (one, other) -> one | other);
        int planes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(allBits), Byte.SIZE);
        out.varint(planes);
        byte[] bytes = new byte[numbers.length];
        for (int plane = 0; plane < planes; plane++) {
            for (int row = 0; row < numbers.length; row++) {
                bytes[row] = (byte) (numbers[row] >>> plane * Byte.SIZE);
            }
            writeBytes(bytes, compresses, out);
        }
    }

    /** The greatest common divisor of the values' distances from the least. It is 1 if a distance overflows. */
    private static long commonStep(long[] values, long base) {
        long step = 0;
        for (int row = 0; row < values.length && step != 1; row++) {
            long distance = values[row] - base;
            if (distance < 0) {
                return 1;
            }
            if (step == 0 ? distance != 0 : distance % step != 0) {
                step = BigInteger.valueOf(step)
                        .gcd(BigInteger.valueOf(distance))
                        .longValue();
            }
        }
        return Math.max(step, 1);
    }
}
