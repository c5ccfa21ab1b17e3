package skycube.lab.sim;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Fold;
import skycube.cube.KeyedTotals;
import skycube.cube.ViewShape;
import skycube.wire.FrameCodec;
import skycube.wire.MessageCodec;
import skycube.wire.Report;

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
            return random.nextBoolean() ? ofBytes(message) : MessageCodec.encode(of(MessageCodec.decode(message)));
        } catch (RuntimeException _) {
            return ofBytes(message); // That value has no encoding.
        }
    }

    /** Leaves most reports as they are, so that the others meet what a hub has built from those. */
    Report ofReport(Report report) {
        if (random.nextInt(3) > 0) {
            return report;
        }
        try {
            Report changed = switch (random.nextInt(4)) {
                case 0 -> of(report);
                case 1 ->
                    withLists(
                            report,
                            report.blocks().stream()
                                    .map(block -> new Report.Block(block.windows(), of(block.totals())))
                                    .toList(),
                            report.statuses());
                case 2 -> withLists(report, report.blocks(), ofList(report.statuses()));
                default ->
                    withLists(
                            report,
                            report.blocks(),
                            report.statuses().stream()
                                    .map(status -> withholding(status, report.shape()))
                                    .toList());
            };
            FrameCodec.STANDARD.encoder().add(changed);
            return changed;
        } catch (RuntimeException _) {
            return report; // That value has no encoding.
        }
    }

    private static Report withLists(Report report, List<Report.Block> blocks, List<Report.Status> statuses) {
        return new Report(report.view(), report.shape(), report.position(), report.series(), false, blocks, statuses);
    }

    private Report.Status withholding(Report.Status status, ViewShape shape) {
        Supplier<long[]> totals =
                () -> LongStream.generate(this::extreme).limit(shape.width()).toArray();
        var coarse = random.nextBoolean() ? null : new Report.Coarse(new KeyedTotals(shape.folds()), totals.get());
        return Tampering.replace(
                status,
                Report.Withheld.class,
                new Report.Withheld(totals.get(), totals.get(), random.nextBoolean(), coarse));
    }

    private KeyedTotals ofCells(KeyedTotals cells) {
        var changed = new KeyedTotals(Collections.nCopies(cells.width(), Fold.COUNT));
        changed.addAll(cells);
        int measure = random.nextInt(cells.width());
        long value = extreme();
        IntStream.range(0, cells.size()).forEach(row -> changed.set(row, measure, value));
        return changed;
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
                    case KeyedTotals cells -> ofCells(cells);
                    case Optional<?> optional -> optional.map(this::of);
                    case List<?> list -> ofList(list);
                    case Record record -> ofRecord(record);
                    default -> value;
                };
    }

    private long extreme() {
        return EXTREMES[random.nextInt(EXTREMES.length)];
    }

    private <T> List<T> ofList(List<T> list) {
        var changed = new ArrayList<>(list);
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
