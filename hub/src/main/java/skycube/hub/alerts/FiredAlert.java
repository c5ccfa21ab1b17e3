package skycube.hub.alerts;

import java.util.Collections;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

/** An alert that has fired, until every Alertmanager has been told of its end. The {@link AlertOutbox}'s lock guards it. */
final class FiredAlert {
    /** What raised it: a query's id and name, or the name of one of the hub's own alerts. */
    String owner;

    Alert alert;
    /** Whether the Alertmanagers are to be told that it has ended, and when that was decided. */
    boolean isEnded;

    long endedAt;

    /** Whether the other hub has probably ended it, so that a renewal would page again. */
    boolean isWithheld;

    /** The elapsed time since which it has waited for some Alertmanager to take it. It is empty once one has, or if none need. */
    OptionalLong waitsSince = OptionalLong.empty();

    /** Whether it was resolved before any Alertmanager took it, and the other hub has delivered the pages of its windows. */
    boolean isLeftToTwin;

    /** The elapsed time before which it is not resolved. */
    long lastsUntil = Long.MIN_VALUE;

    /** The end of the first window that could resolve it. */
    long resolvableAt = Long.MAX_VALUE;

    /** The elapsed time of the latest renewal, by either hub, that an Alertmanager has told of. */
    long seenRenewedAt = Long.MIN_VALUE;

    FiredAlert(String owner, Alert alert) {
        this.owner = owner;
        this.alert = alert;
    }

    /**
     * A page that {@linkplain #mayBeOver may be over} says so. The other hub may have ended it, and an Alertmanager keeps no record of that.
     *
     * @param unheardSites the sites that only the other hub may hear
     */
    AlertmanagerNotice notice(long time, Set<String> unheardSites) {
        SortedMap<String, String> annotations = alert.annotations();
        if (!isEnded && mayBeOver(time, unheardSites)) {
            annotations = new TreeMap<>(annotations);
            annotations.put(
                    "unconfirmed",
                    "It may be over: the hub that sent it hears neither the other hub nor all its sites.");
        }
        // Alertmanager refuses an end that is not after the start, and a hub's time can be corrected backwards.
        long endsAt = isEnded ? Math.min(endedAt, time) : time + AlertOutbox.LEASE_MILLIS;
        return new AlertmanagerNotice(
                alert.labels(), annotations, Math.min(alert.since(), Math.min(time, endsAt - 1)), endsAt);
    }

    String name() {
        return alert.labels().getOrDefault(LabelSanitizer.ALERT_NAME, "");
    }

    /** Whether the other hub may be ahead of this one: the window that decides has ended, or has come late. */
    boolean mayBeOutdated(long time) {
        return isEnded ? isEndLate() : resolvableAt <= time;
    }

    boolean isEndLate() {
        return resolvableAt < endedAt - CatchUpGracePeriod.CATCH_UP_MILLIS;
    }

    /** Whether its newest true window has ended, and a hub which hears those sites may have resolved it. */
    boolean mayBeOver(long time, Set<String> unheardSites) {
        return alert.trueUntil() <= time && !Collections.disjoint(alert.sites(), unheardSites);
    }

    void write(ByteWriter out) {
        Alert.writeTexts(alert.labels(), out);
        Alert.writeTexts(alert.annotations(), out);
        out.signed(alert.since());
    }

    static FiredAlert read(String owner, ByteReader in) {
        return new FiredAlert(
                owner,
                new Alert(
                        Alert.readTexts(in),
                        Alert.State.FIRING,
                        Alert.readTexts(in),
                        in.signed(),
                        Long.MAX_VALUE,
                        Set.of()));
    }
}
