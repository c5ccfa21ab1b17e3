package skycube.lab.sim.year;

import java.util.List;

/** What is measured each month at the hub and the site that never restart, and how much each may seem to grow. */
public enum ResourceGrowthGauge {
    HUB_HEAP("hub heap KB", 5, 16),
    HUB_KEYS("hub keys, no finals", 5, 16),
    HUB_STORE("hub store KB, no finals", 5, 2),
    FINAL_KEYS("finals' keys", 5, 16),
    FINAL_STORE("finals KB", 5, 2),
    HUB_WRITES("hub writes B/s", 10, 5),
    HUB_TURN("hub turn, B allocated", 15, 500),
    HUB_CPU("hub turn, CPU us"),
    SITE_HEAP("site heap KB, no hours", 5, 16),
    SITE_FILES("site files, no hours", 5, 4),
    SITE_DISK("site disk KB, no hours", 5, 4),
    HOUR_FILES("hours' files"),
    HOUR_DISK("hours KB"),
    SITE_TURN("uplink turn, B allocated", 15, 500),
    SITE_CPU("uplink turn, CPU us"),
    OPEN_FILES("open files, all sites", 0, 0);

    private final String title;
    private final double percent;
    private final long slack;

    /** A gauge that is only shown: it grows by design, or depends on the machine. */
    ResourceGrowthGauge(String title) {
        this(title, 0, Integer.MAX_VALUE);
    }

    ResourceGrowthGauge(String title, double percent, long slack) {
        this.title = title;
        this.percent = percent;
        this.slack = slack;
    }

    String title() {
        return title;
    }

    boolean keepsGrowing(List<Long> byMonth) {
        return keepsGrowing(byMonth, percent, slack);
    }

    /** Compares the last third of the months with the third before it. The first third is for the bounds to fill. */
    public static boolean keepsGrowing(List<Long> byMonth, double percent, long slack) {
        // An even number, because the months alternate between a retirement and a write-off.
        int third = Math.max(1, byMonth.size() / 6 * 2);
        int last = byMonth.size() - third;
        double before = mean(byMonth.subList(last - third, last));
        return mean(byMonth.subList(last, byMonth.size())) > before * (1 + percent / 100) + slack;
    }

    private static double mean(List<Long> values) {
        return values.stream().mapToLong(Long::longValue).average().orElseThrow();
    }
}
