package skycube.wire.codec;

import skycube.cube.Span;

/**
 * Sorts one view's blocks into kinds. Blocks of different kinds predict one another badly, so each kind has its own
 * {@link TableCodingModel}s.
 */
enum BlockKind {
    /** Every group that has new records. */
    WHOLE,
    /** Some groups of an open window. Windows that are open at the same time are kept apart. */
    WATCHED,
    /** A few more groups of a sealed window. */
    ASKED,
    /** All the rest of a sealed window. */
    REST,
    /** One of several parts of the rest. */
    PART_OF_REST;

    /** Blocks for which this is equal share their lanes. */
    int laneOf(Span window) {
        return switch (this) {
            case WATCHED ->
                HashedBitModel.of(
                        HashedBitModel.of(ordinal(), window.length()),
                        window.length() == 0 ? 0 : window.start() % window.length());
            case PART_OF_REST -> REST.ordinal();
            case WHOLE, ASKED, REST -> ordinal();
        };
    }

    /** Whether its blocks stand for the records since the view's last refresh. */
    boolean isLive() {
        return this == WHOLE || this == WATCHED;
    }

    boolean isComplete() {
        return this == WHOLE || this == REST;
    }
}
