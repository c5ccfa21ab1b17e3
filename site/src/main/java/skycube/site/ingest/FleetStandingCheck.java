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
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * Passes batches on to the log, unless the site cannot tell whether their records will count. Their producer keeps those, and asks again.
 * {@link ServicePeriodCheck} deals with the records that surely do not count.
 *
 * @param fleet the newest version that the site has heard of
 * @param proposedRetirements by site, the earliest {@code until} that the next version may have
 */
public record FleetStandingCheck(
        String site,
        Supplier<Optional<Fleet>> fleet,
        Supplier<Map<String, Long>> proposedRetirements,
        Function<Submission, CompletableFuture<Outcome>> log) {

    public CompletableFuture<Outcome> append(Submission submission) {
        return submission.batch().size() > 0 && doubtAbout(submission).orElse(null) instanceof String doubt
                ? CompletableFuture.completedFuture(new Refusal(Trouble.UNAVAILABLE, doubt))
                : log.apply(submission);
    }

    private Optional<String> doubtAbout(Submission submission) {

        if (!(fleet.get().orElse(null) instanceof Fleet present)) {
            return Optional.empty(); // A new site saves records while it is cut off.
        }
        if (!(present.site(site).orElse(null) instanceof FleetSite member)) {
            return Optional.of(
                    "the fleet has no site named %1$s, so no answer would count its records. Add it with `skycube apply site %1$s`"
                            .formatted(site));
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
