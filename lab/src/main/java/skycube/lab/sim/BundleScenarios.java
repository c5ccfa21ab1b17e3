package skycube.lab.sim;

import static skycube.lab.sim.world.VirtualTimeScheduler.EPOCH;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.model.Answer;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;

/**
 * Adds families of queries that differ in a constant to a scenario, with some near misses. Members come and go in waves, so the hubs
 * make, replace and delete bundles while the scenario's faults strike.
 */
final class BundleScenarios {
    private static final List<SelectedValue> VALUES =
            SelectedValue.USUAL.stream().filter(value -> !value.isPercentile()).toList();

    private final RandomChoices random;
    private final QueryGenerator generator;

    private BundleScenarios(long seed) {
        random = new RandomChoices(seed * 31);
        generator = new QueryGenerator(random);
    }

    /** The first bundles begin after half a minute, so the faults and the operator are put off by up to that. */
    static Scenario in(Scenario base) {
        var drawn = new BundleScenarios(base.seed());
        long delay = drawn.random.one(0, 15_000, 30_000, 30_000);
        var queries = new ArrayList<>(base.queries().subList(0, 1));
        for (int left = drawn.random.nextInt(1, 3); left > 0; left--) {
            queries.addAll(drawn.family());
        }
        return new Scenario(
                base.seed(),
                base.sites(),
                base.load(),
                base.memoryBytes(),
                queries,
                base.lookBacks().isEmpty()
                        ? List.of()
                        : List.of(queries.get(1).question(), queries.getLast().question()),
                base.faults().stream()
                        .map(one ->
                                new Fault(one.kind(), one.target(), one.from() + delay, one.to() + delay, one.amount()))
                        .toList(),
                base.actions().stream()
                        .map(one -> new OperatorAction(one.kind(), one.site(), one.hub(), one.at() + delay))
                        .toList());
    }

    static boolean isFromBundle(Answer answer) {
        return AnswerProvenance.parse(answer.revision()).bundle() != 0;
    }

    private List<StandingQuery> family() {
        String column = random.one("domain", "domain", "parent_domain", "parent_domain", "status");
        SelectedValue[] values = IntStream.range(0, random.nextInt(1, 3))
                .mapToObj(_ -> random.one(VALUES))
                .distinct()
                .toArray(SelectedValue[]::new);
        Where rest = random.one(Where.ALL, Where.ALL, Where.records("status < 400", hit -> hit.status() < 400));
        StandingQuery usual = generator.standing(QueryModel.by("", values), true);
        long secondWave = EPOCH + random.nextInt(60_000);
        long exodus = EPOCH + random.nextInt(30_000, 90_000);
        var queries = new ArrayList<StandingQuery>();
        for (int member = 0, count = random.one(12, 22); member < count; member++) {
            QueryModel question = generator.question(member(column, member, rest, values));
            StandingQuery own = generator.standing(question, false);
            StandingQuery shape = random.nextInt(8) == 0 ? own : usual;
            long putAt = random.nextInt(10) == 0 ? own.putAt() : member < 12 ? EPOCH : secondWave;
            queries.add(new StandingQuery(
                    question,
                    shape.windowMillis(),
                    shape.slideMillis(),
                    shape.refreshMillis(),
                    own.bounded(),
                    putAt,
                    own.since(),
                    random.nextInt(4) == 0 ? OptionalLong.of(exodus) : OptionalLong.empty(),
                    own.streamed()));
        }
        // These come to members that are in a bundle already, and often with another refresh or earlier windows.
        for (int left = 3; left > 0; left--) {
            queries.add(generator.standing(generator.sibling(random.one(queries).question()), false));
        }
        return queries;
    }

    /** The first constant is the victim of any flood. A query by section, or by the domains of a parent, is a near miss. */
    private QueryModel member(String column, int number, Where rest, SelectedValue[] values) {
        String keys = random.one(
                "", "", "", column, column, column, "region", "site " + column, random.one("section", "domain"));
        List<Object> constants = IntStream.range(0, random.one(1, 1, 2, 3))
                .map(index -> index == 0 ? number : random.nextInt(30))
                .mapToObj(rank -> constantOf(column, rank))
                .toList();
        List<String> literals = constants.stream()
                .map(one -> one instanceof String ? "'" + one + "'" : one.toString())
                .toList();
        String test = random.nextBoolean()
                ? column + " IN (" + String.join(", ", literals) + ")"
                : literals.stream().map(one -> one + " = " + column).collect(Collectors.joining(" OR ", "(", ")"));
        return QueryModel.by(keys, values)
                .where(Where.records(
                        rest.sql().isEmpty() ? test : rest.sql() + " AND " + test,
                        hit -> constants.contains(hit.get(column))
                                && rest.test().test(hit)));
    }

    private static Object constantOf(String column, int rank) {
        return switch (column) {
            case "domain" -> "d" + rank + ".c" + rank / 4 + ".example";
            case "status" ->
                (Object) (List.of(200L, 206L, 304L, 404L, 500L, 503L).get(rank % 6) + rank / 6);
            default -> rank == 0 ? "victim.example" : "c" + (rank - 1) + ".example";
        };
    }
}
