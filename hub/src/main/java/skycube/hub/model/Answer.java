package skycube.hub.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.sql.Row;
import skycube.sql.Rows;
import skycube.wire.AddedFieldStartTimes;

/**
 * One revision of one window's answer. Queries with equal plans share it. Immutable, and safe for any thread.
 *
 * @param revision safe in a URL
 * @param rollups rows of {@code rollupColumns}
 * @param missingBecause by site, in a hub's answer to a one-time question. It is empty in all others
 * @param sitesWithoutRecords covered sites that have had no record for it, so that it holds for their earlier positions too. It need not name all
 * @param drained the sites that have no record for it because they were drained. They are neither covered nor missing
 */
public record Answer(
        Span window,
        String revision,
        boolean isFinal,
        boolean exact,
        List<Coverage> sites,
        List<String> missing,
        List<String> writtenOff,
        List<String> columns,
        Rows rows,
        @Nullable Map<String, Row.Bounded> unlisted,
        List<String> rollupColumns,
        List<Row> rollups,
        Map<String, MissingReason> missingBecause,
        List<String> sitesWithoutRecords,
        List<String> drained) {
    /** A healthy site completes a window this soon after its end. One that is out of reach turns missing after as long. */
    private static final long COMPLETE_WITHIN_MILLIS = 15_000;

    public Answer(
            Span window,
            String revision,
            boolean isFinal,
            boolean exact,
            List<Coverage> sites,
            List<String> missing,
            List<String> writtenOff,
            List<String> columns,
            Rows rows,
            @Nullable Map<String, Row.Bounded> unlisted,
            List<String> rollupColumns,
            List<Row> rollups) {
        this(
                window,
                revision,
                isFinal,
                exact,
                sites,
                missing,
                writtenOff,
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                Map.of(),
                List.of(),
                List.of());
    }

    /** The sites that it is about, whether they are covered or missing. */
    public List<String> siteNames() {
        return Stream.concat(sites.stream().map(Coverage::site), missing.stream())
                .distinct()
                .toList();
    }

    /**
     * The sites of which it lacks records at that time. Besides the missing ones, those are the sites that have not completed a window which
     * ended a while ago, as when a backlog is still crossing.
     */
    public List<String> lackingAt(long time) {
        Stream<String> incomplete = time - window.end() < COMPLETE_WITHIN_MILLIS
                ? Stream.empty()
                : sites.stream().filter(site -> !site.complete()).map(Coverage::site);
        return Stream.concat(missing.stream(), incomplete).distinct().sorted().toList();
    }

    /** The same rows, for a query in which the records of those sites cannot matter. */
    public Answer withoutSites(Predicate<String> isRuledOut) {
        UnaryOperator<List<String>> left =
                names -> names.stream().filter(isRuledOut.negate()).toList();
        return new Answer(
                window,
                revision,
                isFinal,
                exact,
                sites.stream().filter(site -> !isRuledOut.test(site.site())).toList(),
                left.apply(missing),
                left.apply(writtenOff),
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                missingBecause,
                left.apply(sitesWithoutRecords),
                left.apply(drained));
    }

    /** The sites of the window that it does without for good. */
    public List<String> leftOut() {
        return drained.isEmpty()
                ? writtenOff
                : Stream.concat(writtenOff.stream(), drained.stream()).toList();
    }

    public Answer withMissingBecause(Map<String, MissingReason> reasons) {
        return new Answer(
                window,
                revision,
                isFinal,
                exact,
                sites,
                missing,
                writtenOff,
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                reasons,
                sitesWithoutRecords,
                drained);
    }

    public Answer withMissing(List<String> names) {
        return new Answer(
                window,
                revision,
                isFinal,
                exact,
                sites,
                names,
                writtenOff,
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                Map.of(),
                sitesWithoutRecords,
                drained);
    }

    public Answer withWrittenOff(List<String> names) {
        return new Answer(
                window,
                revision,
                isFinal,
                exact,
                sites,
                missing,
                names,
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                missingBecause,
                sitesWithoutRecords,
                drained);
    }

    public Answer notFinal() {
        return new Answer(
                window,
                revision,
                false,
                exact,
                sites,
                missing,
                writtenOff,
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                missingBecause,
                sitesWithoutRecords,
                drained);
    }

    /** For a question whose WHERE rules out the rest of that span. */
    public Answer withWindow(Span span) {
        return new Answer(
                span,
                revision,
                isFinal,
                exact,
                sites,
                missing,
                writtenOff,
                columns,
                rows,
                unlisted,
                rollupColumns,
                rollups,
                missingBecause,
                sitesWithoutRecords,
                drained);
    }

    public enum Degradation {
        TIME,
        DIMENSIONS,
        SKETCH
    }

    /**
     * @param dataLoss whether the site may have lost some of the window's records, after giving receipts for them
     * @param silentProducers how many producers with a lease have fallen silent, so that the window may lack their records.
     *     Once the site is complete, it counts those for which the site stopped waiting, and never changes.
     * @param keptFrom for the added fields that the query reads
     * @param gaveUp what {@code degradedBy} would be if the answer were not exact. Unlike that, it depends on no other site. It is not stored
     */
    public record Coverage(
            String site,
            long through,
            boolean complete,
            long late,
            Set<Degradation> degradedBy,
            boolean dataLoss,
            int silentProducers,
            AddedFieldStartTimes keptFrom,
            Set<Degradation> gaveUp) {
        public Coverage(
                String site,
                long through,
                boolean complete,
                long late,
                Set<Degradation> degradedBy,
                boolean dataLoss,
                int silentProducers,
                AddedFieldStartTimes keptFrom) {
            this(site, through, complete, late, degradedBy, dataLoss, silentProducers, keptFrom, degradedBy);
        }

        public Coverage(
                String site,
                long through,
                boolean complete,
                long late,
                Set<Degradation> degradedBy,
                boolean dataLoss,
                int silentProducers) {
            this(site, through, complete, late, degradedBy, dataLoss, silentProducers, AddedFieldStartTimes.NONE);
        }

        public Coverage(String site, long through, boolean complete, long late, Set<Degradation> degradedBy) {
            this(site, through, complete, late, degradedBy, false, 0);
        }

        public Coverage degradedByAllItGaveUp() {
            return new Coverage(site, through, complete, late, gaveUp, dataLoss, silentProducers, keptFrom);
        }

        /** Whether it has left out some groups, even if the answer does not need them. */
        public boolean withholdsGroups() {
            return gaveUp.contains(Degradation.SKETCH);
        }

        /** What two lists of other windows cover together, ordered by site. */
        public static List<Coverage> sum(List<Coverage> some, List<Coverage> others) {
            var all = new ArrayList<>(some);
            all.addAll(others);
            all.sort(Comparator.comparing(Coverage::site));
            var sum = new ArrayList<Coverage>();
            for (Coverage next : all) {
                sum.add(
                        !sum.isEmpty() && sum.getLast().site.equals(next.site)
                                ? sum.removeLast().plus(next)
                                : next);
            }
            return sum;
        }

        /** The site is covered as far as in both, is complete if it is so in both, and has the marks of both. A complete window lacks no batch. */
        public Coverage plus(Coverage other) {
            return new Coverage(
                    site,
                    complete && other.complete
                            ? Math.max(through, other.through)
                            : Math.min(
                                    complete ? Long.MAX_VALUE : through,
                                    other.complete ? Long.MAX_VALUE : other.through),
                    complete && other.complete,
                    late + other.late,
                    other.degradedBy.isEmpty()
                            ? degradedBy
                            : Stream.concat(degradedBy.stream(), other.degradedBy.stream())
                                    .collect(Collectors.toUnmodifiableSet()),
                    dataLoss || other.dataLoss,
                    Math.max(silentProducers, other.silentProducers),
                    other.keptFrom.isEmpty() ? keptFrom : keptFrom.with(other.keptFrom));
        }
    }
}
