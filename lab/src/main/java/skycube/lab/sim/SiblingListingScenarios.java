package skycube.lab.sim;

import java.util.List;
import java.util.stream.IntStream;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.FrameCodec;
import skycube.wire.codec.DecodingLimit;
import skycube.wire.codec.LearningCodec;

/** Gives a scenario listings with the same keys, whose counts the codec sends once. Their windows, refreshes and lifetimes differ. */
final class SiblingListingScenarios {
    /** With these, a table of over eight keys is coded as a large one. */
    static final TestHooks HOOKS = new TestHooks() {
        @Override
        public FrameCodec codec() {
            return new SelfCheckingCodec(new LearningCodec(LearningCodec.DEFAULT_MEMORY_BYTES, DecodingLimit.NONE, 8));
        }
    };

    private static final List<SelectedValue> VALUES = List.of(
            SelectedValue.ERROR_RATE,
            SelectedValue.SPREAD,
            SelectedValue.HITS,
            SelectedValue.TOTAL_BYTES,
            SelectedValue.SLOWEST);

    private SiblingListingScenarios() {}

    static Scenario in(Scenario base) {
        var random = new RandomChoices(base.seed());
        var generator = new QueryGenerator(random);
        String keys = random.one("domain", "domain", "domain section");
        List<StandingQuery> queries = IntStream.range(0, random.nextInt(3, VALUES.size() + 1))
                .mapToObj(index -> generator.standing(QueryModel.by(keys, VALUES.get(index)), index < 2))
                .toList();
        return new Scenario(
                base.seed(),
                base.sites(),
                base.load(),
                base.memoryBytes(),
                queries,
                base.lookBacks().isEmpty()
                        ? List.of()
                        : List.of(queries.getFirst().question()),
                base.faults(),
                base.actions());
    }
}
