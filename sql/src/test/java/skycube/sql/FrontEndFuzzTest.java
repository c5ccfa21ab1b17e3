package skycube.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import skycube.cube.Schema;
import skycube.testing.Slow;

/** A plain build replays the seeds and past findings. {@code JAZZER_FUZZ=1} searches for new ones. */
class FrontEndFuzzTest {
    static Stream<byte[]> seeds() {
        return IntStream.range(0, 100)
                .mapToObj(
                        seed -> RandomQuery.of(new SplittableRandom(seed)).sql().getBytes(UTF_8));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "10m")
    @Slow
    void anyTextIsRefusedWithAPlaceOrMakesAPlanThatRuns(byte[] text) {
        Plan plan;
        try {
            plan = Plan.compile(Schema.CDN, new String(text, UTF_8));
        } catch (SqlException e) {
            assertThat(Math.min(e.line(), e.column())).isPositive();
            return;
        }
        var random = new SplittableRandom(plan.fingerprint());
        BoundedGroups exact = Knowledge.exact(
                plan, Stream.generate(() -> Request.random(random)).limit(3).toList());
        assertThat(plan.evaluate(exact).exact()).isTrue();
        for (BoundedGroups groups : List.of(exact, Knowledge.blurred(plan, exact, random))) {
            Result result = plan.evaluate(groups);
            assertThat(result.page(0, 10)).hasSize(result.count());
            assertThat(result.exact() && result.unlisted() != null).isFalse();
        }
    }
}
