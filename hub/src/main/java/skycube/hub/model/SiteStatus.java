package skycube.hub.model;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import skycube.cube.Span;
import skycube.wire.FleetSite;

/**
 * What a hub knows of one site.
 *
 * @param route the hub that the site's frames come through, or empty if none do
 * @param isRetired whether its nodes need not run: it has yet to begin, or has left and no window needs it
 * @param refusal why this hub takes none of its frames
 * @param finalsInDoubt the hubs have counted different histories of its log, so their finals of windows that end in
 *     this span can differ. It is empty again once those have expired.
 * @param finalsHeldAfter later windows stay open until the hubs agree on the history of its log
 * @param silentMillis since it was last heard
 * @param linkRate the site's estimate, in bytes a second
 * @param windowsOwed windows, counted once for each plan, that have ended and wait for this site. One that is in
 *     reach owes a window only once the time has passed in which that should have become final
 * @param owedSince the end of the oldest of those windows
 * @param silentProducers how many producers with a lease had fallen silent when the site was last heard
 * @param millisToFinal expected; -1 while no frames come
 * @param clocksWrongByMillis how far its clocks are ahead of the fleet's time, or behind if negative. It is 0 up to 10 s
 */
public record SiteStatus(
        FleetSite member,
        String route,
        boolean reachable,
        boolean isRetired,
        Optional<String> refusal,
        Optional<Span> finalsInDoubt,
        OptionalLong finalsHeldAfter,
        long silentMillis,
        long position,
        long bytesReceived,
        long bytesPerMinute,
        long linkRate,
        Set<Answer.Degradation> degradedBy,
        long backlogBytes,
        int windowsOwed,
        OptionalLong owedSince,
        int silentProducers,
        long millisToFinal,
        RetentionHold keeping,
        long clocksWrongByMillis) {
    public String site() {
        return member.name();
    }

    /** A sentence for an operator, if the site's clocks are wrong. */
    public Optional<String> clockWarning() {
        return clocksWrongByMillis == 0
                ? Optional.empty()
                : Optional.of("the clocks of the site %s are %d s %s the fleet's time. Check its time server"
                        .formatted(
                                site(),
                                Math.abs(clocksWrongByMillis) / 1_000,
                                clocksWrongByMillis > 0 ? "ahead of" : "behind"));
    }

    /** A sentence for an operator, for a day after a loss was accepted that has put a drain in doubt. */
    public Optional<String> drainWarning(long time) {
        return member.doubtfulDrain()
                .filter(_ -> time - member.losses().getLast().agreedBy()
                        < Duration.ofDays(1).toMillis())
                .map(span ->
                        ("the site %s went back to old disks while it was drained. Finals from %s to %s that call it drained lack any records that it saved then."
                                        + " Export that time to see them; a one-time question counts them")
                                .formatted(
                                        site(), Instant.ofEpochMilli(span.start()), Instant.ofEpochMilli(span.end())));
    }

    public String region() {
        return member.place().region();
    }
}
