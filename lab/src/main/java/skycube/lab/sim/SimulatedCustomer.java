package skycube.lab.sim;

import static skycube.lab.sim.judge.Promise.CUSTOMERS_SEE_ONLY_THEIR_ROWS;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.FullyReadAnswer;
import skycube.lab.sim.judge.Oracle;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.Where;
import skycube.outer.hub.CompiledQuery;
import skycube.outer.hub.SharedAnswerFilter;
import skycube.sql.Row;
import skycube.sql.RowLevelAccessFilter;
import skycube.wire.Fleet;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryOptions;

/**
 * A token with a condition, which is shown each revision of a query as if that were shared. What it sees must keep every promise of a query
 * over its own records, and have no number that stems from others. Nothing is sent for it, so it changes no seed's run.
 */
record SimulatedCustomer(Simulation simulation, Where condition, SharedAnswerFilter filter, Oracle oracle) {
    /** Each check is another recount, so only some queries have a customer, and it skips the revisions of a flood. */
    private static final int QUERIES_PER_CUSTOMER = 3;

    private static final int MAX_ROWS = 5_000;

    static Optional<SimulatedCustomer> of(
            Simulation simulation, QueryModel question, QueryDefinition definition, Fleet fleet) {
        List<Where> conditions =
                question.keys().stream().flatMap(SimulatedCustomer::conditionOn).toList();
        if (conditions.isEmpty() || question.limit().isPresent() || definition.id() % QUERIES_PER_CUSTOMER != 0) {
            return Optional.empty();
        }
        Where condition = conditions.getLast();
        SharedAnswerFilter filter = SharedAnswerFilter.of(
                        CompiledQuery.of(fleet.schema(), shared(definition)),
                        RowLevelAccessFilter.of(fleet.schema(), condition.sql()),
                        () -> fleet)
                .orElseThrow();
        QueryModel own = question.where(question.where().and(condition));
        return Optional.of(new SimulatedCustomer(
                simulation, condition, filter, new Oracle(own, simulation.histories(), simulation.judge())));
    }

    /** Both revisions have been checked as they are. */
    void check(FullyReadAnswer whole, @Nullable FullyReadAnswer earlier) {
        if (whole.answer().rows().count() > MAX_ROWS) {
            return;
        }
        FullyReadAnswer own = oracle.check(filter.apply(whole.answer()), false, whole.readAt());
        requireNothingOfOthers(own.answer(), whole.answer());
        if (earlier != null) {
            own.requireNoRegressFrom(
                    oracle.read(filter.apply(earlier.answer()), earlier.readAt()),
                    simulation.judge().withdrawnSites(earlier, whole));
        }
    }

    private void requireNothingOfOthers(Answer own, Answer whole) {
        CUSTOMERS_SEE_ONLY_THEIR_ROWS.require(own.rollups().isEmpty(), "%s gets rollups", condition.sql());
        simulation.histories().stream()
                .filter(site -> !condition.covers().test(site.place()))
                .forEach(site -> CUSTOMERS_SEE_ONLY_THEIR_ROWS.require(
                        !own.siteNames().contains(site.name()), "%s sees %s", condition.sql(), site.name()));
        CUSTOMERS_SEE_ONLY_THEIR_ROWS.require(
                own.unlisted() == null
                        || own.unlisted().values().stream().allMatch(new Row.Bounded(null, null, null)::equals),
                "%s gets the bounds of unlisted rows, %s",
                condition.sql(),
                String.valueOf(own.unlisted()));
        for (Row row : own.rows().page(0, own.rows().count())) {
            CUSTOMERS_SEE_ONLY_THEIR_ROWS.require(
                    whole.unlisted() == null || row.values().stream().noneMatch(SimulatedCustomer::mayShowCap),
                    "%s gets a bound that a cap has entered, in %s",
                    condition.sql(),
                    row);
        }
    }

    private static boolean mayShowCap(Row.Value value) {
        return value instanceof Row.Bounded(var estimate, var low, var high)
                && (high != null || (low != null && estimate != null && low.doubleValue() != estimate.doubleValue()));
    }

    private static Stream<Where> conditionOn(String key) {
        return switch (key) {
            case "site" ->
                Stream.of(Where.places("site <> 's1'", place -> !place.site().equals("s1")));
            case "status" -> Stream.of(Where.records("status >= 400", hit -> hit.status() >= 400));
            case "domain", "parent_domain", "path" ->
                Stream.of(Where.records(
                        key + " NOT LIKE '%1%'", hit -> !hit.get(key).toString().contains("1")));
            default -> Stream.empty();
        };
    }

    private static QueryDefinition shared(QueryDefinition query) {
        return new QueryDefinition(
                query.id(),
                query.name(),
                query.sql(),
                query.windows(),
                query.refreshMillis(),
                query.bounded(),
                query.owner(),
                query.createdAt(),
                query.priorDeletions(),
                query.deletedAt(),
                query.alert(),
                query.cut(),
                query.lookupPiece(),
                query.mayUsePanes(),
                new QueryOptions(false, OptionalLong.empty(), false, true),
                query.bundle(),
                query.replacement());
    }
}
