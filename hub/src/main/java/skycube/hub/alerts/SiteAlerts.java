package skycube.hub.alerts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import skycube.hub.model.SiteStatus;

/** The hub's own alerts, which need no rule: for each site that is missing, has a silent producer, or has wrong clocks. */
enum SiteAlerts {
    MISSING("SkycubeSiteMissing") {
        @Override
        boolean holds(SiteStatus site, boolean isFiring, boolean hasJustReturned) {
            // A hub that has just come back has not had the time to hear every site.
            return !site.reachable() && (isFiring || !hasJustReturned);
        }

        @Override
        String describe(SiteStatus site) {
            return site.refusal()
                    .map(why -> "The reports of the site " + site.site() + " are refused: " + why)
                    .orElse("The site " + site.site() + " is out of reach. Answers and rules lack its records.");
        }
    },
    PRODUCER_SILENT("SkycubeProducerSilent") {
        @Override
        boolean holds(SiteStatus site, boolean isFiring, boolean hasJustReturned) {
            return site.silentProducers() > 0 || (isFiring && !site.reachable());
        }

        @Override
        String describe(SiteStatus site) {
            return "A producer with a lease has fallen silent at the site " + site.site()
                    + ". Answers and rules may lack its records.";
        }
    },
    CLOCK_WRONG("SkycubeSiteClockWrong") {
        @Override
        boolean holds(SiteStatus site, boolean isFiring, boolean hasJustReturned) {
            return site.clocksWrongByMillis() != 0 || (isFiring && (hasJustReturned || !site.reachable()));
        }

        @Override
        String describe(SiteStatus site) {
            return "The clocks of the site " + site.site() + " are more than 10 s from the fleet's time.";
        }
    };

    private static final String SITE = "site";

    private final String alertName;

    SiteAlerts(String alertName) {
        this.alertName = alertName;
    }

    static boolean isName(String name) {
        return Stream.of(values()).anyMatch(kind -> kind.alertName.equals(name));
    }

    String alertName() {
        return alertName;
    }

    abstract boolean holds(SiteStatus site, boolean isFiring, boolean hasJustReturned);

    abstract String describe(SiteStatus site);

    /** The alerts that fire now, given those that did before. A site that is out of service has none. */
    List<Alert> firing(List<Alert> before, List<SiteStatus> sites, boolean hasJustReturned, long time) {
        var bySite = new HashMap<String, Alert>();
        before.forEach(alert -> bySite.put(alert.labels().getOrDefault(SITE, ""), alert));
        var firing = new ArrayList<Alert>();
        for (SiteStatus site : sites) {
            Alert known = bySite.get(site.site());
            if (isExpected(site, time) && holds(site, known != null, hasJustReturned)) {
                firing.add(known != null ? known : raise(site, time));
            }
        }
        return firing;
    }

    /** A site that has left may still owe windows, unless it is written off. */
    private static boolean isExpected(SiteStatus site, long time) {
        return !site.isRetired()
                && !site.member().isDrainedAt(time)
                && site.member().writeOff().filter(off -> off.from() <= time).isEmpty();
    }

    private Alert raise(SiteStatus site, long time) {
        return new Alert(
                new TreeMap<>(Map.of(LabelSanitizer.ALERT_NAME, alertName, SITE, site.site())),
                Alert.State.FIRING,
                new TreeMap<>(Map.of("description", describe(site))),
                time,
                Long.MAX_VALUE,
                Set.of());
    }
}
