package skycube.app.topology;

import skycube.wire.AlertRule;

/** Reads shares of the records, as rules and tokens give them. */
public final class Shares {
    private Shares() {}

    /** @throws IllegalArgumentException unless the text is a share that may be tolerated */
    public static double tolerance(String text) {
        if (!text.matches("\\d*\\.?\\d+([eE]-?\\d+)?") || !AlertRule.isTolerance(Double.parseDouble(text))) {
            throw new IllegalArgumentException("expected a share of the records, at least 0 and below 1, such as 0.05");
        }
        return Double.parseDouble(text);
    }
}
