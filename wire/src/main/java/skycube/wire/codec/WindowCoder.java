package skycube.wire.codec;

import java.util.List;
import skycube.cube.Span;
import skycube.wire.codec.Fields.Field;

/**
 * Codes the windows that one report names. Their lengths and starts are mostly those that the last view with the same
 * series named at the same point of its report, since all views report at the same moments.
 */
final class WindowCoder {
    static final Span NO_WINDOW = new Span(0, 0);

    private final Fields fields;
    /** A hash of the position, the series, and the windows and sizes of lists so far. */
    private int trail;

    private long lastLength;

    WindowCoder(Fields fields, int calendar, long position) {
        this.fields = fields;
        trail = Odds.of(calendar, position);
    }

    /** The size of a list that goes with the windows. */
    long size(Field field, int size) {
        long result = fields.echo(field, trail, size, value -> fields.number(field, 0, value));
        trail = Odds.of(trail, result);
        return result;
    }

    Regime regime(Regime regime) {
        int cue = Odds.of(0, lastLength);
        return Regime.values()[fields.below(Field.REGIME, cue, Regime.values().length, regime.ordinal())];
    }

    List<Span> list(List<Span> windows) {
        return fields.list(size(Field.WINDOWS, windows.size()), windows, NO_WINDOW, this::one);
    }

    Span one(Span window) {
        long length = fields.echo(Field.WINDOW_LENGTH, trail, window.length(), this::length);
        trail = Odds.of(trail, length);
        int latest = Odds.of(Field.WINDOW_START.ordinal(), length);
        long start = fields.echo(Field.WINDOW_START, trail, window.start(), value -> start(latest, value));
        trail = Odds.of(trail, start);
        lastLength = length;
        return new Span(fields.remember(latest, start), start + length);
    }

    private long length(long value) {
        return fields.echo(
                Field.WINDOW_LENGTH,
                Odds.of(0, lastLength),
                value,
                length -> fields.time(Field.WINDOW_LENGTH, 0, length));
    }

    private long start(int latest, long value) {
        return fields.time(Field.WINDOW_START, fields.recall(latest, 0), value);
    }
}
