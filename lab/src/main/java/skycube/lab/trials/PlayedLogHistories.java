package skycube.lab.trials;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import skycube.wire.LogHistory;

/**
 * Restates the history of a simulated log in the positions of the {@link skycube.lab.light.PlaybackCube} that stands in
 * for its records. A hub rightly refuses a new leader whose epoch begins before a position that it has counted, and the
 * simulated log's own positions are tiny beside that cube's, which are seconds since 1970.
 */
final class PlayedLogHistories {
    private final LongSupplier clockMillis;
    private final Map<Long, Long> positionByEpoch = new HashMap<>();

    /** An uplink tells by identity whether its history has changed. */
    private final Map<LogHistory, LogHistory> restated = new IdentityHashMap<>();

    PlayedLogHistories(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** An epoch begins where the cube is when any node first shows that epoch. */
    LogHistory of(LogHistory simulated) {
        return restated.computeIfAbsent(
                simulated,
                _ -> new LogHistory(
                        simulated.logId(),
                        simulated.createdMillis(),
                        simulated.epochs().stream().map(this::restate).toList()));
    }

    private LogHistory.Epoch restate(LogHistory.Epoch epoch) {
        return new LogHistory.Epoch(
                epoch.id(),
                positionByEpoch.computeIfAbsent(epoch.id(), _ -> clockMillis.getAsLong() / 1_000),
                epoch.sealedBefore(),
                epoch.startMillis(),
                epoch.lossAccepted(),
                epoch.folders());
    }
}
