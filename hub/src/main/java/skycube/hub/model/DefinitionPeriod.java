package skycube.hub.model;

import java.util.OptionalLong;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.wire.QueryDefinition;

/**
 * One definition of a query, and which of its windows the query has.
 *
 * @param until the windows that start at this time or later have a later definition
 * @param contestedFrom those from this time on may yet get one, and must not become final. See also {@link #withholdsFinals}
 * @param isSettled whether a hub has had all its finals
 */
public record DefinitionPeriod(
        QueryDefinition definition, long until, long contestedFrom, boolean isSettled, LaterKeeps laterKeeps) {
    public static final long ENDLESS = Long.MAX_VALUE;

    /** That of a definition which has not been replaced. */
    public static DefinitionPeriod of(QueryDefinition definition) {
        return new DefinitionPeriod(definition, ENDLESS, ENDLESS, false, LaterKeeps.NONE);
    }

    public long from() {
        return definition.windows().first();
    }

    public DefinitionPeriod whollyContested() {
        return new DefinitionPeriod(definition, until, from(), isSettled, laterKeeps);
    }

    public DefinitionPeriod withFinalsWithheld() {
        return new DefinitionPeriod(definition, until, Long.MIN_VALUE, isSettled, laterKeeps);
    }

    /** Whether the definition itself may yet be withdrawn, so that it must not show the finals that its plans have for other queries. */
    public boolean withholdsFinals() {
        return contestedFrom == Long.MIN_VALUE;
    }

    public boolean isReplaced() {
        return until != ENDLESS;
    }

    public boolean has(Span window) {
        return window.start() < until && definition.windows().has(window);
    }

    /** Its finals are kept for the longest that it or any later definition asks. That is empty if it is the fleet's retention. */
    public OptionalLong keep(long fleetMillis) {
        return laterKeeps.longestWith(definition.options().keepMillis(), fleetMillis);
    }

    /** Its windows that ended by this time had expired before an edit made {@code keep} longer, and stay so. It is 0 if there are none. */
    public long expiredBeforeEdits(long fleetMillis) {
        return laterKeeps.expiredBefore(definition, fleetMillis);
    }

    /** The definition's windows from the oldest that has not expired at that time. */
    public WindowSeries keptWindows(long fleetMillis, long time) {
        long keptMillis = keep(fleetMillis).orElse(fleetMillis);
        return definition
                .windows()
                .endingAfter(Math.max(
                        expiredBeforeEdits(fleetMillis),
                        definition.createdAt() + keptMillis > time ? 0 : time - keptMillis));
    }
}
