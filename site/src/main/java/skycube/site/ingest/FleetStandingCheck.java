package skycube.site.ingest;

import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import skycube.site.SiteLog.Outcome;
import skycube.site.SiteLog.Refusal;
import skycube.site.SiteLog.Submission;
import skycube.site.SiteLog.Trouble;
import skycube.site.log.state.HubCheckResults;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * Passes batches on to the log, unless the site cannot tell whether their records will count. Their producer keeps those, and asks again.
 * {@link ServicePeriodCheck} deals with the records that surely do not count.
 *
 * @param isAdded whether this node's files say that the site is no founding one, which counts until it has heard of the fleet
 * @param fleet the newest version that the site has heard of
 * @param proposedRetirements by site, the earliest {@code until} that the next version may have
 */
public record FleetStandingCheck(
        String site,
        boolean isAdded,
        Supplier<HubCheckResults> hubChecks,
        Supplier<Optional<Fleet>> fleet,
        Supplier<Map<String, Long>> proposedRetirements,
        Function<Submission, CompletableFuture<Outcome>> log) {

    public CompletableFuture<Outcome> append(Submission submission) {
        return submission.batch().size() > 0 && doubtAbout(submission).orElse(null) instanceof String doubt
                ? CompletableFuture.completedFuture(new Refusal(Trouble.UNAVAILABLE, doubt))
                : log.apply(submission);
    }

    /**
     * Whether the site has a {@code since} that the hubs may still move later. They take a site that has never reported for one that is not
     * built yet, so no final would count what it had confirmed meanwhile. The site then saves nothing, and must seal nothing either, or
     * its producers' backlogs would be late.
     */
    public static boolean mayBePostponed(
            String site, boolean isAdded, Optional<Fleet> fleet, HubCheckResults hubChecks) {
        return !hubChecks.hasHeardAHub()
                && fleet.flatMap(known -> known.site(site))
                        .map(listed -> listed.since() != Long.MIN_VALUE)
                        .orElse(isAdded);
    }

    public boolean mayBePostponed() {
        return mayBePostponed(site, isAdded, fleet.get(), hubChecks.get());
    }

    private Optional<String> doubtAbout(Submission submission) {
        Optional<Fleet> known = fleet.get();
        Optional<FleetSite> listed = known.flatMap(present -> present.site(site));
        if (known.isPresent() && listed.isEmpty()) {
            return Optional.of(
                    "the fleet has no site named %1$s, so no answer would count its records. Add it with `skycube apply site %1$s`"
                            .formatted(site));
        }
        if (mayBePostponed()) {
            return Optional.of(
                    "this site is added to a running cluster, and no hub has followed its log yet, so it cannot tell whether"
                            + " answers would count these records. Keep them, and check the site's links to the hubs");
        }
        if (!(listed.orElse(null) instanceof FleetSite member)) {
            return Optional.empty(); // A founding site saves records before it has reached a hub.
        }
        return Optional.ofNullable(proposedRetirements.get().get(site))
                .filter(until -> until < member.until() && until <= latestBookingOf(submission))
                .map(until -> "this site has yet to hear whether it is retired from " + Instant.ofEpochMilli(until));
    }

    /** A late record is booked no later than the present. */
    private static long latestBookingOf(Submission submission) {
        return Arrays.stream(submission.batch().times(), 0, submission.batch().size())
                .reduce(submission.context().clockMillis(), Math::max);
    }
}
