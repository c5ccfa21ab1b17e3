package skycube.wire.codec;

/** Follows a {@link RangeEncoder}, keeping the distance from the interval's low end to the point that it named. */
final class RangeDecoder extends Coder {
    /** The clock and the heap are looked at after every so much work. */
    private static final long TIMED_WORK = 1 << 18;

    private final byte[] bytes;
    private final DecodingLimit allowed;
    private final long beganAt;
    private final long maxWork;
    private long untimedWork;
    private int at;
    private long distance;
    private long range = FULL_RANGE;
    private long spentWork;

    RangeDecoder(byte[] bytes) {
        this(bytes, DecodingLimit.NONE);
    }

    RangeDecoder(byte[] bytes, DecodingLimit limit) {
        this.bytes = bytes;
        allowed = limit;
        beganAt = limit.millis().getAsLong();
        maxWork = Math.min(Math.min(MAX_WORK, limit.maxWork()), FREE_WORK + WORK_PER_BYTE * bytes.length);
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
        require(work >= 0 && work <= maxWork - spentWork, "more than its size allows");
        spentWork += work;
        untimedWork += work;
        if (untimedWork >= TIMED_WORK) {
            untimedWork = 0;
            require(allowed.millis().getAsLong() - beganAt <= allowed.maxMillis(), "more than can be decoded in time");
            require(allowed.hasRoomAfter().test(spentWork), "more than the heap has room for");
        }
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
