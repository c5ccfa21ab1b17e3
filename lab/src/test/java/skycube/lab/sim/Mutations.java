package skycube.lab.sim;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import skycube.wire.Messages;

/** Makes one small random change to bytes or to a message. */
final class Mutations {
    private static final long[] EXTREMES = {
        0, 1, -1, 5_000, Integer.MAX_VALUE, 1L << 40, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private final SplittableRandom random;

    Mutations(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Half of the results are well formed, with one field changed, so that they get past the decoder. */
    byte[] ofMessage(byte[] message) {
        try {
            return random.nextBoolean() ? ofBytes(message) : Messages.encode(of(Messages.decode(message)));
        } catch (RuntimeException _) {
            return ofBytes(message); // That value has no encoding.
        }
    }

    byte[] ofBytes(byte[] bytes) {
        if (bytes.length == 0 || random.nextInt(8) == 0) {
            return Arrays.copyOf(bytes, random.nextInt(bytes.length + 2));
        }
        byte[] changed = bytes.clone();
        changed[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        return changed;
    }

    @SuppressWarnings("unchecked")
    private <T> T of(T value) {
        return (T)
                switch (value) {
                    case Long number -> random.nextBoolean() ? extreme() : number + random.nextInt(-2, 3);
                    case Integer _ -> (int) extreme();
                    case Boolean flag -> !flag;
                    case String text -> text.substring(0, random.nextInt(text.length() + 1));
                    case byte[] bytes -> ofBytes(bytes);
                    case Optional<?> optional -> optional.map(this::of);
                    case List<?> list -> ofList(list);
                    case Record record -> ofRecord(record);
                    default -> value;
                };
    }

    private long extreme() {
        return EXTREMES[random.nextInt(EXTREMES.length)];
    }

    private List<Object> ofList(List<?> list) {
        var changed = new ArrayList<Object>(list);
        if (!list.isEmpty()) {
            int at = random.nextInt(list.size());
            switch (random.nextInt(6)) {
                case 0 -> changed.remove(at);
                case 1 -> changed.add(list.get(at));
                default -> changed.set(at, of(list.get(at)));
            }
        }
        return changed;
    }

    private Record ofRecord(Record record) {
        RecordComponent[] components = record.getClass().getRecordComponents();
        var values = new Object[components.length];
        int changed = random.nextInt(Math.max(1, components.length));
        try {
            for (int i = 0; i < values.length; i++) {
                Object value = components[i].getAccessor().invoke(record);
                values[i] = i == changed ? of(value) : value;
            }
            return record.getClass()
                    .getConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(e);
        }
    }
}
