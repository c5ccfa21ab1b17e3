package skycube.site.uplink;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.RefusedSpan;
import skycube.site.log.state.RestoredLogVerdict;
import skycube.site.log.state.SiteDrain;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FrameMessage.StartWitnessed;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;

/**
 * Finds out from the hubs whether the log lost any seals when it started on disks that may be old. A hub follows a chain only if the
 * log has all that it has counted, or if the loss was accepted. One that knows of a loss at a start which is still unchecked says how far it
 * had heard the lost history seal. While one hub is away, the other says what the log's witnesses hold. It also notes for which time a hub
 * has refused the log, whatever the start was.
 * The uplink's thread reports events, and any thread may read the findings.
 */
final class RestoredLogCheck {
    private final String site;
    private final Map<String, Long> lostSealsByHub = new HashMap<>();
    private LogHistory history = LogHistory.EMPTY;
    private StartWitnessed witnessed = StartWitnessed.NONE;
    private OptionalLong unnotedRefusalFrom = OptionalLong.empty();
    private boolean hasHeardAHub;
    private long newestDoubtfulEpoch;
    private long newestDoubtfulStartMillis;
    private volatile @Nullable HubCheckResults stored;
    private volatile long followedStart;
    private volatile HubCheckResults found = HubCheckResults.NONE;

    RestoredLogCheck(String site) {
        this.site = site;
    }

    /** Forgets the findings, since the log has that history from now on. */
    void reset(LogHistory written) {
        history = written;
        Optional<Epoch> newest = history.epochs().reversed().stream()
                .filter(Epoch::mayFollowLoss)
                .findFirst();
        newestDoubtfulEpoch = newest.map(Epoch::id).orElse(0L);
        newestDoubtfulStartMillis = newest.map(Epoch::startMillis).orElse(0L);
        lostSealsByHub.clear();
        unnotedRefusalFrom = OptionalLong.empty();
        hasHeardAHub = false;
        witnessed = StartWitnessed.NONE;
        found = HubCheckResults.NONE;
    }

    void onLogWentBack(String hub, long lostSeal) {
        lostSealsByHub.merge(hub, lostSeal, Math::max);
    }

    void onLogLacksRecords(long from) {
        unnotedRefusalFrom = OptionalLong.of(Math.min(from, unnotedRefusalFrom.orElse(from)));
    }

    void onStartWitnessed(StartWitnessed news) {
        witnessed = news.epoch() == newestDoubtfulEpoch ? news : witnessed;
    }

    /**
     * Only the fleet says which hubs there are, since the topology may lack one.
     *
     * @param isCatalogCurrent whether the catalog has all of some hub's
     */
    void onFollowedBy(List<String> followers, Catalog catalog, boolean isCatalogCurrent, Now now) {
        if (!(stored instanceof HubCheckResults inLog) || !(catalog.fleet().orElse(null) instanceof Fleet fleet)) {
            return;
        }
        noteRefusal(inLog, followers.containsAll(fleet.hubNames()), now);
        hasHeardAHub |=
                inLog.hasHeardAHub() || !followers.isEmpty() || found.refused().isPresent();
        if (newestDoubtfulStartMillis == 0) {
            return;
        }
        List<Epoch> unchecked = inLog.uncheckedStarts(history, catalog);
        SiteDrain drain = inLog.drain().with(SiteDrain.in(catalog, site));
        if (!unchecked.isEmpty() && Feature.LOG_RULES_OF_FORMAT_9.isOnIn(fleet)) {
            boolean wentBack = witnessed.sealedBefore() > unchecked.getLast().sealedBefore()
                    && witnessed.sealedBefore() < newestDoubtfulStartMillis;
            long rejectsBefore = wentBack ? drain.lostRecordsEndBy(witnessed.sealedBefore(), history.epochs()) : 0;
            found = found.with(new RestoredLogVerdict(0, rejectsBefore, witnessed));
        }
        verdict(unchecked, inLog.copyCheck(), followers, fleet.hubNames()).ifPresent(verdict -> {
            long checkedEpoch = followers.containsAll(fleet.hubNames()) ? newestDoubtfulEpoch : 0;
            long rejectsBefore = drain.lostRecordsEndBy(verdict.rejectsBefore(), history.epochs());
            found = found.with(new HubCheckResults(
                    0, Optional.empty(), checkedEpoch, new RestoredLogVerdict(verdict.epoch(), rejectsBefore)));
        });
        if (isCatalogCurrent && !followers.isEmpty() && inLog.with(found).equals(inLog)) {
            followedStart = newestDoubtfulEpoch;
        }
    }

    /** Whether a hub has followed or refused this log, in this term or an earlier one. A refusal is among the findings by then. */
    boolean hasHeardAHub() {
        return hasHeardAHub;
    }

    /** See {@link Uplink#followedStart}. */
    long followedStart() {
        return followedStart;
    }

    /** See {@link Uplink#checksOfLog}. */
    HubCheckResults findings(HubCheckResults inLog) {
        stored = inLog;
        return found;
    }

    long storedEpoch() {
        return stored instanceof HubCheckResults inLog ? inLog.checkedEpoch() : 0;
    }

    private void noteRefusal(HubCheckResults inLog, boolean doAllHubsFollow, Now now) {
        Optional<RefusedSpan> open = found.refused().or(inLog::refused).filter(RefusedSpan::isOpen);
        if (unnotedRefusalFrom.isPresent()) {
            long earlier = open.map(RefusedSpan::from).orElse(Long.MAX_VALUE);
            found = found.with(RefusedSpan.openFrom(Math.min(earlier, unnotedRefusalFrom.getAsLong())));
            unnotedRefusalFrom = OptionalLong.empty();
        } else if (open.isPresent() && doAllHubsFollow) {
            found = found.with(new RefusedSpan(open.get().from(), now.wall()));
        }
    }

    /** It is empty while a hub's word is awaited. */
    private Optional<RestoredLogVerdict> verdict(
            List<Epoch> unchecked, RestoredLogVerdict earlier, List<String> followers, Collection<String> hubs) {
        // The lost history cannot have sealed any time after the start that lost it.
        long lostSeal = Math.min(lostSealsByHub.values().stream().reduce(0L, Math::max), newestDoubtfulStartMillis);
        boolean wentBack = lostSeal > earlier.rejectsBefore();
        if (unchecked.isEmpty()) {
            return Optional.of(new RestoredLogVerdict(0, lostSeal));
        }
        List<String> withoutSeal =
                hubs.stream().filter(hub -> !lostSealsByHub.containsKey(hub)).toList();

        // A hub that follows through the other one cannot say how far it had heard.
        long rejectsBefore = wentBack && !withoutSeal.isEmpty() ? newestDoubtfulStartMillis : lostSeal;
        return followers.containsAll(withoutSeal)
                ? Optional.of(new RestoredLogVerdict(unchecked.getLast().id(), rejectsBefore))
                : Optional.empty();
    }
}
