package skycube.hub.ledger;

import skycube.wire.RelativeCap;

/** Sets one measure against a group's size by another. A group's <em>excess</em> is {@code measure - factor * size}. */
public record MeasureRatio(int measure, int per, float factor) {
    static MeasureRatio of(RelativeCap cap) {
        return new MeasureRatio(
                cap.measure(), cap.proportion().per(), cap.proportion().factor());
    }

    /** Whether no group's excess is greater by the other ratio than by this one. */
    boolean bounds(MeasureRatio other) {
        return measure == other.measure && per == other.per && factor <= other.factor;
    }
}
