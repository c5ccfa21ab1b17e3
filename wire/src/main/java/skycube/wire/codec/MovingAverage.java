package skycube.wire.codec;

/** A plain average of the first samples, which then becomes a moving one. */
final class MovingAverage {
    private final int memory;
    private int samples = 1;
    private float value;

    MovingAverage(float first, int memory) {
        this.value = first;
        this.memory = memory;
    }

    float get() {
        return value;
    }

    void add(float sample) {
        samples = Math.min(memory, samples + 1);
        value += (sample - value) / samples;
    }
}
