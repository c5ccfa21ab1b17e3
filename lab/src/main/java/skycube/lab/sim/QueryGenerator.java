package skycube.lab.sim;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import skycube.lab.sim.judge.QueryModel;
import skycube.lab.sim.judge.SelectedValue;
import skycube.lab.sim.judge.Where;
import skycube.lab.sim.world.VirtualTimeScheduler;

/** Draws the queries of a scenario. */
final class QueryGenerator {
    private static final List<Where> WHERES = List.of(
            Where.records("status >= 500", hit -> hit.status() >= 500),
            Where.records("path LIKE '/video/%'", hit -> hit.section().equals("/video")),
            Where.records("domain = 'd0.c0.example'", hit -> hit.domain().equals("d0.c0.example")),
            Where.records(
                    "domain IN ('d1.c0.example', 'd4.c1.example', 'none')",
                    hit -> List.of("d1.c0.example", "d4.c1.example").contains(hit.domain())),
            Where.records(
                    "site = 's0' OR status = 404", hit -> hit.place().site().equals("s0") || hit.status() == 404),
            Where.places("region = 'r0'", place -> place.region().equals("r0")),
            Where.places("site <> 's0'", place -> !place.site().equals("s0")));

    private final RandomChoices random;

    QueryGenerator(RandomChoices random) {
        this.random = random;
    }

    QueryModel plain() {
        List<SelectedValue> common =
                List.of(SelectedValue.HITS, SelectedValue.HITS, SelectedValue.TOTAL_BYTES, SelectedValue.ERROR_RATE);
        SelectedValue[] values = Stream.generate(
                        () -> random.nextBoolean() ? random.one(common) : random.one(SelectedValue.USUAL))
                .limit(random.nextInt(1, 4))
                .distinct()
                .toArray(SelectedValue[]::new);
        String keys = random.one(
                "domain",
                "domain",
                "domain",
                "domain",
                "",
                "region",
                "site",
                "status",
                "path",
                "parent_domain",
                "domain status",
                "section site",
                "region domain",
                "path domain");
        return QueryModel.by(keys, values).where(random.nextInt(3) == 0 ? random.one(WHERES) : Where.ALL);
    }

    /** Another query that shares the view. */
    QueryModel sibling(QueryModel other) {
        return question(
                QueryModel.by(String.join(" ", other.keys()), other.values().toArray(SelectedValue[]::new))
                        .where(other.where()));
    }

    QueryModel question(QueryModel plain) {
        double least = switch (plain.values().getFirst()) {
            case HITS, ERRORS, MARGIN -> random.one(2, 5, 30);
            case ERROR_RATE -> random.one(0.25, 0.5);
            default -> random.one(3_000, 5_001, 50_000);
        };
        QueryModel question = random.nextInt(4) == 0 ? plain.havingAtLeast(least) : plain;
        return random.nextBoolean()
                ? question
                : question.first(
                        random.one(1, 3, 10, 100),
                        random.one(
                                QueryModel.Order.DESC,
                                QueryModel.Order.DESC,
                                QueryModel.Order.DESC,
                                QueryModel.Order.ASC,
                                QueryModel.Order.BY_KEY));
    }

    StandingQuery standing(QueryModel question, boolean isFirst) {
        long slide = random.one(5_000, 10_000, 10_000, 20_000, 30_000);
        long window = slide * (slide > 10_000 ? 1 : random.one(1, 1, 1, 2, 3));
        long putAt = VirtualTimeScheduler.EPOCH
                + (isFirst || random.nextBoolean() ? 0 : random.nextInt(FaultGenerator.LAST_FAULT_MILLIS));
        var since = random.nextInt(5) == 0 ? OptionalLong.of(putAt - random.nextInt(40_000)) : OptionalLong.empty();
        var deleteAt = !isFirst && random.nextInt(4) == 0
                ? OptionalLong.of(putAt + random.nextInt(50_000))
                : OptionalLong.empty();
        return new StandingQuery(
                question,
                window,
                slide,
                random.one(1_000, 5_000, 5_000, 10_000),
                random.nextInt(3) == 0,
                putAt,
                since,
                deleteAt,
                random.nextBoolean());
    }
}
