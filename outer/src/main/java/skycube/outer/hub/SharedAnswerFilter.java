package skycube.outer.hub;

import java.math.BigInteger;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Digest;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.cube.columns.KeyFilter;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.answers.stored.StoredWindows;
import skycube.hub.model.Answer;
import skycube.outer.OuterSqlRunner;
import skycube.outer.cut.CutQuery;
import skycube.sql.Row;
import skycube.sql.RowLevelAccessFilter;
import skycube.wire.Fleet;

/**
 * Turns an answer of one definition of a shared query into what a reader with a condition sees: its own rows, and no number that stems
 * from another's. Sites cap what they withhold for all groups together, so every bound that a cap has entered is left open
 * (journal/decisions/shared-queries.md). Safe for any thread, and quick enough for the hub's.
 */
public final class SharedAnswerFilter {
    private static final Row.Bounded OPEN = new Row.Bounded(null, null, null);

    private final CompiledQuery query;
    private final RowLevelAccessFilter condition;
    private final KeyFilter keys;
    private final Supplier<Fleet> fleet;
    private final long fingerprint;
    private final boolean hasPercentiles;

    private SharedAnswerFilter(
            CompiledQuery query, RowLevelAccessFilter condition, KeyFilter keys, Supplier<Fleet> fleet) {
        this.query = query;
        this.condition = condition;
        this.keys = keys;
        this.fleet = fleet;
        fingerprint =
                Digest.of(query.definition().id() + " " + condition.count().sql());
        hasPercentiles =
                query.plans().stream().anyMatch(plan -> !plan.percentiles().isEmpty());
    }

    /** It is empty unless the definition is shared, and shows each column that the condition tests as a group column. */
    public static Optional<SharedAnswerFilter> of(
            CompiledQuery query, RowLevelAccessFilter condition, Supplier<Fleet> fleet) {
        return query.sharedColumns()
                .flatMap(condition::onGroups)
                .map(keys -> new SharedAnswerFilter(query, condition, keys, fleet));
    }

    /** It passes exactly the reader's rows. */
    KeyFilter keys() {
        return keys;
    }

    /**
     * The parts as if they had only the reader's rows and sites, for the outer SQL to run over. Otherwise what a hidden site withholds would turn
     * the reader's exact values into bounds. It is empty if the whole answer will do.
     */
    Optional<List<Answer>> withoutHiddenSites(List<Answer> parts) {
        if (!condition.testsLocation() || parts.stream().allMatch(Answer::isFinal)) {
            return Optional.empty();
        }
        List<KeyFilter> filters = query.plans().stream()
                .flatMap(plan -> CompiledQuery.groupColumnsOf(plan).flatMap(condition::onGroups).stream())
                .toList();
        return filters.size() < parts.size()
                ? Optional.empty()
                : Optional.of(IntStream.range(0, parts.size())
                        .mapToObj(place -> withoutHiddenSites(parts.get(place), filters.get(place)))
                        .toList());
    }

    /** It is never final, since finals of outer SQL are stored for all readers. */
    private Answer withoutHiddenSites(Answer part, KeyFilter own) {
        Predicate<String> isSeen = site -> sees(site, part.window());
        List<Answer.Coverage> sites = seenSitesOf(part);
        boolean isExact = part.isFinal() || withholdsNothing(sites);
        return new Answer(
                part.window(),
                part.revision(),
                false,
                isExact,
                sites,
                part.missing().stream().filter(isSeen).toList(),
                part.writtenOff().stream().filter(isSeen).toList(),
                part.columns(),
                new FilteredRows(part.rows(), own, row -> row, fingerprint),
                isExact ? null : Map.of(),
                List.of(),
                List.of(),
                Map.of(),
                part.sitesWithoutRecords(),
                part.drained());
    }

    /** Whether an open answer is exact as a whole depends on the hidden sites, so it must not decide what the others are said to have given up. */
    private List<Answer.Coverage> seenSitesOf(Answer answer) {
        return answer.sites().stream()
                .filter(site -> sees(site.site(), answer.window()))
                .map(site -> answer.isFinal() ? site : site.degradedByAllItGaveUp())
                .toList();
    }

    private static boolean withholdsNothing(List<Answer.Coverage> sites) {
        return sites.stream().noneMatch(Answer.Coverage::withholdsGroups);
    }

    public Answer apply(Answer whole) {
        Predicate<String> isSeen = site -> sees(site, whole.window());
        boolean hidesSites = condition.testsLocation();
        List<Answer.Coverage> sites = hidesSites ? seenSitesOf(whole) : whole.sites();
        // What a hidden site withholds must not change the answer, since the reader's coverage does not change with it.
        boolean isExact =
                hidesSites && !whole.isFinal() && !query.cut().hasOuter() ? withholdsNothing(sites) : whole.exact();
        boolean hasUnlisted = !isExact && (hidesSites || whole.unlisted() != null);
        boolean isFreeOfCaps = !hasUnlisted
                && !query.cut().hasOuter()
                && !query.plans().getFirst().hasHaving();
        return new Answer(
                whole.window(),
                hidesSites ? revisionOf(whole.revision(), isSeen) : whole.revision(),
                whole.isFinal(),
                isExact,
                sites,
                whole.missing().stream().filter(isSeen).toList(),
                whole.writtenOff().stream().filter(isSeen).toList(),
                whole.columns(),
                new FilteredRows(whole.rows(), keys, row -> isFreeOfCaps ? row : withoutCaps(row), fingerprint),
                hasUnlisted ? openBounds() : null,
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                whole.drained().stream().filter(isSeen).toList());
    }

    /** The same for finals that have been found with its {@link #keys}. It offers no whole blocks, since those have the rows of others. */
    StoredWindows apply(StoredWindows finals) {
        return new StoredWindows() {
            @Override
            public Span firstWindow() {
                return finals.firstWindow();
            }

            @Override
            public List<Span> windows() {
                return finals.windows();
            }

            @Override
            public long rowsToRead() {
                return finals.rowsToRead();
            }

            @Override
            public long rowsExpected() {
                return finals.rowsExpected();
            }

            @Override
            public Answer sum() {
                return apply(finals.sum());
            }

            @Override
            public Answer answerOf(Span window) {
                return apply(finals.answerOf(window));
            }

            @Override
            public Optional<Iterator<ColumnBlock>> blocks() {
                return Optional.empty();
            }

            @Override
            public Function<Span, Iterator<@Nullable Object[]>> rows() {
                return finals.rows();
            }
        };
    }

    private boolean sees(String site, Span window) {
        return !condition.testsLocation()
                || condition
                        .count()
                        .covers(fleet.get()
                                .site(site)
                                .map(member -> member.placeAt(window.start()))
                                .orElseGet(() -> new SiteLocation(site, "")));
    }

    private static String revisionOf(String whole, Predicate<String> isSeen) {
        return withEachPart(
                whole, part -> AnswerProvenance.parse(part).ofSites(isSeen).text());
    }

    /** The reader's {@code after}, in the form in which the hub judges by what that reader will see. */
    @Nullable
    String forHub(@Nullable String after) {
        return after == null || !condition.testsLocation() || DerivedRevision.isOne(after)
                ? after
                : withEachPart(
                        after,
                        part -> part.startsWith(AnswerProvenance.HIDES_SITES)
                                ? part
                                : AnswerProvenance.HIDES_SITES + part);
    }

    private static String withEachPart(String revision, UnaryOperator<String> change) {
        return Stream.of(revision.split(Pattern.quote(OuterSqlRunner.BETWEEN_REVISIONS), -1))
                .map(change)
                .collect(Collectors.joining(OuterSqlRunner.BETWEEN_REVISIONS));
    }

    private Map<String, Row.Bounded> openBounds() {
        var bounds = new LinkedHashMap<String, Row.Bounded>();
        query.cut().columns().stream()
                .filter(column -> column.bounds() != CutQuery.Bounds.KEY)
                .forEach(column -> bounds.put(column.name(), OPEN));
        return bounds;
    }

    private Row withoutCaps(Row row) {
        return new Row(
                IntStream.range(0, row.values().size())
                        .mapToObj(place -> row.values().get(place) instanceof Row.Bounded bounds
                                ? new Row.Bounded(
                                        bounds.estimate(), hasOwnLow(place, bounds) ? bounds.low() : null, null)
                                : row.values().get(place))
                        .toList(),
                row.maybe());
    }

    /**
     * An estimate is made of the row's own totals, so a low end that equals it says nothing more. That of a ratio or a percentile may equal
     * it in one revision and not in the next, and leaving it out only then would be a regress.
     */
    private boolean hasOwnLow(int place, Row.Bounded bounds) {
        CutQuery.Output column = query.cut().columns().get(place);
        if (column.bounds() == CutQuery.Bounds.OF_PART
                && query.plans().get(query.cut().membership().part()).isTotal(column.partColumn())) {
            return true;
        }
        return !hasPercentiles
                && bounds.estimate() instanceof Number estimate
                && (estimate instanceof Long || estimate instanceof BigInteger)
                && bounds.low() instanceof Number low
                && low.doubleValue() == estimate.doubleValue();
    }
}
