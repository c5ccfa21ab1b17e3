package skycube.wire.codec;

import skycube.cube.Span;

/** One view sends blocks that predict one another badly, so each sort has its own {@link Lane}s. */
enum Regime {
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

    Lane.Id lane(int view, Span window, int table) {
        return switch (this) {
            case WATCHED -> {
                long phase = window.length() == 0 ? 0 : window.start() % window.length();
                yield new Lane.Id(view, Odds.of(Odds.of(ordinal(), window.length()), phase), table);
            }
            case PART_OF_REST -> REST.lane(view, window, table);
            case WHOLE, ASKED, REST -> new Lane.Id(view, ordinal(), table);
        };
    }

    boolean isComplete() {
        return this == WHOLE || this == REST;
    }
}
