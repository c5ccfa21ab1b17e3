package skycube.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.Fold;
import skycube.cube.GroupKeyBuilder;
import skycube.cube.NumberedKeySet;
import skycube.cube.Schema;

/** Bounds that hold are checked against DuckDB. These cases check that they are tight. */
class ResultTest {
    private static final String ERRORS =
            "SELECT domain, count(*) AS hits, count(*) FILTER (WHERE status >= 500) / count(*) AS rate FROM requests GROUP BY domain";
    private static final String TOP_TWO =
            "SELECT domain, count(*) AS hits FROM requests GROUP BY domain ORDER BY hits DESC LIMIT 2";
    private static final String BYTES =
            "SELECT domain, sum(bytes) AS b, b * 1000 AS more FROM requests GROUP BY domain ORDER BY b DESC";

    @Test
    void aShareLiesBetweenZeroAndOneAndNoErrorsIsExactlyZero() {
        Result result = evaluate(ERRORS, "0..20 0..20", "a 120..140 3..23", "b 5..100 0", "c 1..50 0..50");

        assertThat(text(result))
                .containsExactly("a 120..140 " + 3 / 140.0 + ".." + 23 / 120.0, "b 5..100 0.0", "c 1..50 0.0..1.0");
        assertThat(result.unlisted())
                .isEqualTo(Map.of("hits", new Row.Bounded(null, 1L, 20L), "rate", new Row.Bounded(null, 0.0, 1.0)));
    }

    @Test
    void aTopListIsExactOnceNothingElseCanReachItsLastRow() {
        Result result = evaluate(TOP_TWO, "0..9", "c 10", "d 3..10", "b 20");

        assertThat(result.exact()).isTrue();
        assertThat(text(result)).containsExactly("b 20", "c 10");
        assertThat(result.undecided()).isEmpty();
        assertThat(result.leaders(3)).containsExactly(2, 0, 1);
    }

    @Test
    void aGroupThatCouldWinATieKeepsTheLastRowInDoubt() {
        Result named = evaluate(TOP_TWO, null, "c 10", "a 3..10", "b 20");
        Result unseen = evaluate(TOP_TWO, "0..10", "c 10", "b 20");

        assertThat(text(named)).containsExactly("b 20", "c 10 ?", "a 3..10 ?");
        assertThat(named.undecided()).containsExactly(1);
        assertThat(text(unseen)).containsExactly("b 20", "c 10 ?");
        assertThat(unseen.excludes(bounds("0..10"))).isFalse();
        assertThat(unseen.excludes(bounds("0..9"))).isTrue();
    }

    @Test
    void beyondTwiceTheLimitTheLeastPromisingRowsAreUnlisted() {
        Result result = evaluate(TOP_TWO, null, "a 1..9", "b 2..9", "c 3..9", "d 4..9", "e 5..9", "f 50");

        assertThat(text(result)).containsExactly("f 50", "e 5..9 ?", "d 4..9 ?", "c 3..9 ?");
        assertThat(result.unlisted()).isEqualTo(Map.of("hits", new Row.Bounded(null, 1L, 9L)));
    }

    @Test
    void havingRulesOutUnseenGroupsThatAreTooSmall() {
        assertThat(evaluate(
                                ERRORS + " HAVING hits >= 100 AND rate > 0.1",
                                "0..99 0..99",
                                "a 100 11",
                                "b 200..300 0..20")
                        .exact())
                .isTrue();
    }

    @Test
    void integersThatNoDoubleHoldsKeepTheirValueAndOrder() {
        long large = 1L << 62;

        Result result = evaluate(
                BYTES + " LIMIT 2",
                null,
                "a 1 " + large + " 0",
                "b 1 " + (large + 1) + " 0",
                "c 1 " + (large + 2) + " 0");

        assertThat(result.exact()).isTrue();
        assertThat(text(result))
                .containsExactly(
                        "c " + (large + 2) + " " + BigInteger.valueOf(large + 2) + "000",
                        "b " + (large + 1) + " " + BigInteger.valueOf(large + 1) + "000");
    }

    @Test
    void aSaturatedSumIsNeverExact() {
        Result result = evaluate(BYTES, null, "a 9000000 " + Fold.UNBOUNDED + " 0");

        assertThat(result.exact()).isFalse();
        assertThat(result.page(0, 1).getFirst().values().get(1))
                .isEqualTo(new Row.Bounded(Long.MAX_VALUE, Long.MAX_VALUE, null));
    }

    /** A group is its domain and its slots, each a number or two joined by dots. */
    private static Result evaluate(String sql, String unseen, String... groups) {
        var keys = new NumberedKeySet();
        Stream.of(groups)
                .forEach(group -> keys.add(
                        new GroupKeyBuilder().text(group.substring(0, 1)).toArray()));
        List<BoundedGroups.Bounds> rows =
                Stream.of(groups).map(group -> bounds(group.substring(2))).toList();
        Function<Function<BoundedGroups.Bounds, long[]>, long[][]> columns = end -> IntStream.range(
                        0, rows.getFirst().low().length)
                .mapToObj(slot ->
                        rows.stream().mapToLong(row -> end.apply(row)[slot]).toArray())
                .toArray(long[][]::new);
        return Plan.compile(Schema.CDN, sql)
                .evaluate(new BoundedGroups(
                        keys,
                        columns.apply(BoundedGroups.Bounds::low),
                        columns.apply(BoundedGroups.Bounds::high),
                        unseen == null ? null : bounds(unseen)));
    }

    private static BoundedGroups.Bounds bounds(String slots) {
        return new BoundedGroups.Bounds(
                Stream.of(slots.split(" "))
                        .mapToLong(slot -> Long.parseLong(slot.replaceFirst("\\..*", "")))
                        .toArray(),
                Stream.of(slots.split(" "))
                        .mapToLong(slot -> Long.parseLong(slot.replaceFirst(".*\\.", "")))
                        .toArray());
    }

    private static List<String> text(Result result) {
        return result.page(0, 100).stream()
                .map(row -> row.values().stream()
                        .map(value -> value instanceof Row.Bounded bounded
                                ? bounded.low() + ".." + bounded.high()
                                : String.valueOf(((Row.Exact) value).value()))
                        .collect(Collectors.joining(" ", "", row.maybe() ? " ?" : "")))
                .toList();
    }
}
