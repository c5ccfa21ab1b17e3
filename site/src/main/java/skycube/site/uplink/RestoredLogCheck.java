package skycube.site.uplink;

import java.util.List;
import skycube.site.log.state.RestoredLogVerdict;
import skycube.wire.Catalog;
import skycube.wire.LogHistory;

/**
 * Finds out from the hubs whether the log's newest start on copied folders lost anything. A hub follows a chain only if the log
 * has all that it has counted. The uplink's thread reports events, and any thread may read the findings.
 */
final class RestoredLogCheck {
    private LogHistory history = LogHistory.EMPTY;
    private long newestEpochOnCopies;
    private volatile long storedEpoch;
    private volatile long checkedEpoch;
    private volatile RestoredLogVerdict verdict = RestoredLogVerdict.NONE;

    /** Forgets the findings, since the log has that history from now on. */
    void reset(LogHistory written) {
        history = written;
        newestEpochOnCopies = history.epochs().stream()
                .filter(LogHistory.Epoch::beganOnCopies)
                .mapToLong(LogHistory.Epoch::id)
                .reduce(0, (_, later) -> later);
        checkedEpoch = 0;
        verdict = RestoredLogVerdict.NONE;
    }

    /** One hub is enough for a verdict. The epoch is checked once all hubs of the fleet follow, also those that the topology lacks. */
    void onFollowedBy(List<String> hubs, Catalog catalog) {
        if (newestEpochOnCopies == 0 || hubs.isEmpty()) {
            return;
        }
        if (checkedEpoch != newestEpochOnCopies
                && catalog.fleet()
                        .filter(fleet -> hubs.containsAll(fleet.hubNames()))
                        .isPresent()) {
            checkedEpoch = newestEpochOnCopies;
        }
        if (verdict.epoch() == 0) {
            verdict = RestoredLogVerdict.passed(history);
        }
    }

    void onLogWentBack(long lostSeal) {
        verdict = verdict.with(RestoredLogVerdict.failed(history, lostSeal));
    }

    /** See {@link Uplink#confirmEpoch}. */
    long confirmEpoch(long stored) {
        storedEpoch = stored;
        return checkedEpoch;
    }

    long storedEpoch() {
        return storedEpoch;
    }

    RestoredLogVerdict verdict() {
        return verdict;
    }
}
