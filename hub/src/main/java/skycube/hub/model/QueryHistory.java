package skycube.hub.model;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.cube.WindowSeries;
import skycube.wire.QueryDefinition;
import skycube.wire.Replacement;
import skycube.wire.Replacement.Stage;

/**
 * The definitions that one query has had. A window has the last of them that begins by its start. That follows from the catalog alone, so
 * all nodes with equal catalogs agree.
 *
 * @param entries its live entries in the catalog, in their {@link #ORDER}
 * @param periods in the same order. There are none without the first definition, which may have yet to arrive, or be deleted
 */
public record QueryHistory(List<QueryDefinition> entries, List<DefinitionPeriod> periods) {
    private static final Comparator<QueryDefinition> ORDER = Comparator.comparingLong(QueryHistory::generationOf)
            .thenComparingLong(QueryDefinition::createdAt)
            .thenComparingLong(QueryDefinition::id);

    static final QueryHistory NONE = new QueryHistory(List.of(), List.of());

    public static QueryHistory of(Stream<QueryDefinition> definitions) {
        List<QueryDefinition> entries = definitions.sorted(ORDER).toList();
        boolean hasFirst =
                !entries.isEmpty() && entries.getFirst().replacement().isEmpty();
        return new QueryHistory(entries, hasFirst ? periodsOf(entries) : List.of());
    }

    public static long generationOf(QueryDefinition definition) {
        return definition.replacement().map(Replacement::generation).orElse(0L);
    }

    public QueryDefinition first() {
        return periods.getFirst().definition();
    }

    public QueryDefinition newest() {
        return periods.getLast().definition();
    }

    /** The start of the query's first window. */
    public long from() {
        return first().windows().first();
    }

    /** The definition of the window with that start. If none has it, this is the first, which then says why. */
    public QueryDefinition definitionAt(long start) {
        for (DefinitionPeriod period : periods.reversed()) {
            if (period.from() <= start && start < period.until()) {
                return period.definition();
            }
        }
        return first();
    }

    /** The period of the newest window that has ended by that time, or has begun if {@code mayBeOpen}. */
    public DefinitionPeriod periodOfNewest(long time, boolean mayBeOpen) {
        return periods.reversed().stream()
                .filter(period -> period.from() < period.until()
                        && period.from()
                                        + (mayBeOpen
                                                ? 0
                                                : period.definition().windows().length())
                                <= time)
                .findFirst()
                .orElseGet(periods::getFirst);
    }

    /**
     * The first time from that one on at which windows of that slide can take over, so that tumbling ones neither overlap nor leave a gap. A
     * definition that has yet to begin counts, and so does the latest that is only proposed.
     */
    public long nextSharedStart(long time, long slide) {
        long start = Math.ceilDiv(time, slide) * slide;
        while (slideThatMisses(start).orElse(null) instanceof Long other) {
            long shared = other
                    / BigInteger.valueOf(other).gcd(BigInteger.valueOf(slide)).longValue()
                    * slide;
            start = Math.ceilDiv(start, shared) * shared;
        }
        return start;
    }

    /** The slide of a definition that may have the windows before that time, and would begin none at it. */
    private Optional<Long> slideThatMisses(long start) {
        return Stream.concat(Stream.of(definitionAt(start - 1)), proposals().reduce((_, later) -> later).stream())
                .map(QueryDefinition::windows)
                .filter(windows -> windows.first() < start && start % windows.slide() != 0)
                .map(WindowSeries::slide)
                .findFirst();
    }

    /** The starts of the windows whose definitions have expired and left the catalog. The first definition never leaves it. */
    public Optional<Span> cleared() {
        if (periods.size() < 2) {
            return Optional.empty();
        }
        DefinitionPeriod next = periods.get(1);
        long from = Math.max(from(), periods.getFirst().until());
        long until = Math.min(next.from(), next.until());
        return from < until ? Optional.of(new Span(from, until)) : Optional.empty();
    }

    /** How often the query has been edited since that time. A lookup's new version is no edit. */
    public long editsSince(long time) {
        return entries.stream()
                .filter(entry ->
                        entry.createdAt() >= time && entry.replacement().isPresent())
                .mapToLong(QueryHistory::generationOf)
                .distinct()
                .count();
    }

    /** How many of its definitions have a window that is open at that time. */
    public long openAt(long time) {
        return periods.stream()
                .filter(period -> {
                    WindowSeries open = period.definition().windows().endingAfter(time);
                    return open.first() < period.until() && open.first() <= time;
                })
                .count();
    }

    public Stream<QueryDefinition> proposals() {
        return entries.stream().filter(entry -> entry.isAt(Stage.PROPOSED));
    }

    private static List<DefinitionPeriod> periodsOf(List<QueryDefinition> entries) {
        long contestedFrom = entries.stream()
                .filter(entry -> entry.isAt(Stage.PROPOSED))
                .mapToLong(proposal -> proposal.windows().first())
                .reduce(DefinitionPeriod.ENDLESS, Math::min);
        var newestFirst = new ArrayList<DefinitionPeriod>();
        long until = DefinitionPeriod.ENDLESS;
        long firstUntil = DefinitionPeriod.ENDLESS;
        long settledBefore = Long.MIN_VALUE;
        LaterKeeps laterKeeps = LaterKeeps.NONE;
        for (QueryDefinition entry : entries.reversed()) {
            if (entry.isAt(Stage.PROPOSED)) {
                continue;
            }
            if (!newestFirst.isEmpty()
                    && newestFirst.getLast().definition() instanceof QueryDefinition next
                    && !next.options().keepMillis().equals(entry.options().keepMillis())) {
                laterKeeps = laterKeeps.after(next);
            }
            until = entry.replacement().isEmpty() ? Math.min(until, firstUntil) : until;
            newestFirst.add(new DefinitionPeriod(entry, until, contestedFrom, until <= settledBefore, laterKeeps));
            until = Math.min(until, entry.windows().first());
            firstUntil = entry.replacement().stream()
                    .mapToLong(Replacement::firstReplacedAt)
                    .reduce(firstUntil, Math::min);
            settledBefore = entry.isAt(Stage.SETTLED) ? Math.max(settledBefore, until) : settledBefore;
        }
        return List.copyOf(newestFirst.reversed());
    }
}
