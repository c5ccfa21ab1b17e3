package skycube.site;

import java.util.ArrayList;
import java.util.List;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.wire.OverdueProducers;

/**
 * The site's silent producers: those that hold a lease and have not said lately how far they have sent. Immutable.
 *
 * <pre>
 * present count (start end producers)*
 * </pre>
 *
 * @param present how many are silent now
 * @param marks the time that was sealed without waiting for some of them, the oldest first
 * @param overdue it is not stored, since it follows from the leases
 */
public record SilentProducers(int present, List<Mark> marks, OverdueProducers overdue) {
    public static final SilentProducers NONE = new SilentProducers(0, List.of(), OverdueProducers.NONE);

    /** Beyond this many, the two oldest marks become one, which also marks the time between them. */
    static final int MAX_MARKS = 10_000;

    /** Says that the span was sealed although this many producers had not yet sent all their records for it. */
    public record Mark(Span span, int producers) {}

    /** The most producers that any seal within the span has passed over. It never changes once the span is sealed. */
    public int markOf(Span span) {
        int most = 0;
        for (int i = marks.size() - 1; i >= 0 && marks.get(i).span.end() > span.start(); i--) {
            most = marks.get(i).span.start() < span.end() ? Math.max(most, marks.get(i).producers) : most;
        }
        return most;
    }

    public SilentProducers withPresent(int producers, OverdueProducers overdueOnes) {
        return producers == present && overdueOnes.equals(overdue)
                ? this
                : new SilentProducers(producers, marks, overdueOnes);
    }

    /** The new mark must begin where the last has ended, or later. */
    public SilentProducers with(Mark mark) {
        var all = new ArrayList<>(marks);
        boolean continues = !all.isEmpty()
                && all.getLast().span.end() == mark.span.start()
                && all.getLast().producers == mark.producers;
        all.add(continues ? join(all.removeLast(), mark) : mark);
        if (all.size() > MAX_MARKS) {
            all.addFirst(join(all.removeFirst(), all.removeFirst()));
        }
        return new SilentProducers(present, List.copyOf(all), overdue);
    }

    public void write(ByteWriter out) {
        out.varint(present)
                .list(
                        marks,
                        mark -> out.varint(mark.span.start())
                                .varint(mark.span.end())
                                .varint(mark.producers));
    }

    public static SilentProducers read(ByteReader in) {
        return new SilentProducers(
                in.below(Integer.MAX_VALUE),
                in.list(() -> new Mark(new Span(in.varint(), in.varint()), in.below(Integer.MAX_VALUE))),
                OverdueProducers.NONE);
    }

    private static Mark join(Mark earlier, Mark later) {
        return new Mark(new Span(earlier.span.start(), later.span.end()), Math.max(earlier.producers, later.producers));
    }
}
