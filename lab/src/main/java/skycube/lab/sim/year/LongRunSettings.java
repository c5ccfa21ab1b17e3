package skycube.lab.sim.year;

import java.time.Duration;
import skycube.site.Retention;
import skycube.site.log.state.SiteSettings;

/**
 * How long a run lasts, and what the cluster keeps. Each month has the same events, and ends with a measurement.
 *
 * @param rounds in all; the cluster works for some seconds in each, and the clocks then jump to the next
 * @param roundsPerMonth at least 8, so that a site can come and go within a month
 * @param questionsPerRound how many one-shot questions the dashboards ask
 * @param queriesPerRound how many standing queries are added and deleted again
 */
public record LongRunSettings(
        int rounds,
        int roundsPerMonth,
        Duration round,
        int questionsPerRound,
        int queriesPerRound,
        Retention retention,
        Duration finals) {

    /** Two rounds a day and months of 30 days, under the product's default retention. */
    public static LongRunSettings ofDays(int days) {
        return new LongRunSettings(
                2 * days, 60, Duration.ofHours(12), 8, 5, SiteSettings.INITIAL.retention(), Duration.ofDays(30));
    }
}
