package skycube.wire.codec;

/** Follows a {@link RangeEncoder}, keeping the distance from the interval's low end to the point that it named. */
final class RangeDecoder extends Coder {
    private final byte[] bytes;
    private int at;
    private long distance;
    private long range = FULL_RANGE;
    private long workLeft;

    RangeDecoder(byte[] bytes) {
        this.bytes = bytes;
        workLeft = Math.min(MAX_WORK, FREE_WORK + WORK_PER_BYTE * bytes.length);
        while (at < RANGE_BYTES) {
            shift();
        }
    }

    @Override
    boolean bit(int probability, boolean ignored) {
        long bound = (range >>> 16) * probability;
        boolean bit = distance < bound;
        if (bit) {
            range = bound;
        } else {
            distance -= bound;
            range -= bound;
        }
        widen();
        return bit;
    }

    @Override
    int digit(int limit, int ignored) {
        range /= limit;
        long value = distance / range;
        require(value < limit, "a number beyond its limit");
        distance -= range * value;
        widen();
        return (int) value;
    }

    @Override
    void spend(long work) {
        require(work >= 0 && work <= workLeft, "more than its size allows");
        workLeft -= work;
    }

    private void widen() {
        while (range < LEAST_RANGE) {
            shift();
            range <<= 8;
        }
    }

    private void shift() {
        require(at < bytes.length + RANGE_BYTES, "too few bytes");
        distance = distance << 8 | (at < bytes.length ? bytes[at] & 0xff : 0);
        at++;
    }
}
