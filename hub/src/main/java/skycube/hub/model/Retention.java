package skycube.hub.model;

import skycube.cube.WindowSeries;

/**
 * How far finals have expired at one time.
 *
 * @param fleetMillis how long they are kept without a {@code keep}
 * @param expiredBy windows without a {@code keep} that ended by this time stay expired, although the retention may have become longer
 */
public record Retention(long fleetMillis, long expiredBy, long time) {
    public long keptMillis(DefinitionPeriod period) {
        return period.keep(fleetMillis).orElse(fleetMillis);
    }

    /** The definition's windows from the oldest that has not expired. */
    public WindowSeries keptWindows(DefinitionPeriod period) {
        WindowSeries kept = period.keptWindows(fleetMillis, time);
        return period.keep(fleetMillis).isEmpty() && period.definition().createdAt() <= expiredBy
                ? kept.endingAfter(expiredBy)
                : kept;
    }
}
