package skycube.app.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.WindowSeries;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryOptions;
import skycube.wire.Replacement;

/** A query with sliding windows of a minute has been edited every five seconds. */
class ManyEditsTest {
    private static final long SLIDE = 5_000;
    private static final long FLEET_MILLIS = 4 * SLIDE;

    @Test
    void eachPeriodIsKeptForTheLongestThatAnyLaterOneAsksUnlessItHadExpired() {
        var random = new Random(1);
        for (int round = 0; round < 300; round++) {
            List<DefinitionPeriod> periods = history(
                            12,
                            _ -> random.nextInt(4) == 0
                                    ? OptionalLong.empty()
                                    : OptionalLong.of(SLIDE * random.nextInt(1, 8)))
                    .periods();
            for (int place = 0; place < periods.size(); place++) {
                requireAsWalked(periods.get(place), periods.subList(place + 1, periods.size()));
            }
        }
    }

    private static void requireAsWalked(DefinitionPeriod period, List<DefinitionPeriod> later) {
        OptionalLong longest = period.definition().options().keepMillis();
        long expiredBy = 0;
        for (DefinitionPeriod next : later) {
            OptionalLong keep = next.definition().options().keepMillis();
            if (keep.orElse(FLEET_MILLIS) > longest.orElse(FLEET_MILLIS)) {
                long gone = next.definition().createdAt() - longest.orElse(FLEET_MILLIS);
                expiredBy = gone >= period.definition().createdAt() ? Math.max(expiredBy, gone) : expiredBy;
                longest = keep;
            }
        }
        assertThat(period.keep(FLEET_MILLIS)).isEqualTo(longest);
        assertThat(period.expiredBeforeEdits(FLEET_MILLIS)).isEqualTo(expiredBy);
    }

    @Test
    void anEditWaitsWhileAHundredAreRecent() {
        QueryHistory edited = history(101, _ -> OptionalLong.empty());

        assertThatThrownBy(() -> QuotaEnforcer.requireRoomForEdit(ReaderScope.EVERYTHING, edited, 101 * SLIDE))
                .hasMessageContaining("100 times in 10 minutes");
        QuotaEnforcer.requireRoomForEdit(ReaderScope.EVERYTHING, edited, 122 * SLIDE);
    }

    @Test
    void aQuotaOfQueriesBoundsTheDefinitionsThatHaveOpenWindows() {
        var few = new ReaderScope("shop", Optional.empty(), List.of(), new Quota(1, Quota.NO_LIMIT, Quota.NO_LIMIT));
        QueryHistory edited = history(4, _ -> OptionalLong.empty());

        assertThatThrownBy(() -> QuotaEnforcer.requireRoomForEdit(few, edited, 4 * SLIDE))
                .hasMessageContaining("open windows");
        QuotaEnforcer.requireRoomForEdit(few, edited, 12 * SLIDE);
    }

    private static QueryHistory history(int definitions, IntFunction<OptionalLong> keeps) {
        return QueryHistory.of(IntStream.range(0, definitions)
                .mapToObj(edit -> new QueryDefinition(
                        edit,
                        "q",
                        "",
                        new WindowSeries(12 * SLIDE, SLIDE, edit * SLIDE),
                        SLIDE,
                        false,
                        "shop",
                        edit * SLIDE,
                        0,
                        QueryDefinition.NEVER,
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        false,
                        new QueryOptions(false, keeps.apply(edit)),
                        Optional.empty(),
                        edit == 0
                                ? Optional.empty()
                                : Optional.of(
                                        new Replacement(0, edit, SLIDE, "east", 1, Replacement.Stage.CONFIRMED)))));
    }
}
