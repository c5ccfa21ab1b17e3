package skycube.lab.views;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Demand;
import skycube.cube.Place;
import skycube.cube.Schema;
import skycube.cube.Series;
import skycube.cube.View;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Queries;
import skycube.lab.traffic.Query;
import skycube.sql.Plan;

/** The views and windows that a mix of queries asks of one site among sixty. */
record Workload(List<Demand> demands) {
    static final Place PLACE = new Place("site-0", "region-0");

    static Workload of(int queries, List<String> extraSql) {
        List<Place> places = IntStream.range(0, 60)
                .mapToObj(site -> new Place("site-" + site, "region-" + site % 5))
                .toList();
        return new Workload(Stream.concat(
                        Queries.mix(queries, Profile.DEFAULT, places).stream(),
                        extraSql.stream().map(sql -> new Query("extra", sql, 60)))
                .flatMap(Workload::demand)
                .distinct()
                .toList());
    }

    Set<View> views() {
        return demands.stream().map(Demand::view).collect(Collectors.toSet());
    }

    private static Stream<Demand> demand(Query query) {
        Plan plan = Plan.compile(Schema.CDN, query.sql());
        var windows = new Series(query.windowSeconds() * 1000L, query.slideSeconds() * 1000L, Tape.START);
        return plan.covers(PLACE) ? Stream.of(new Demand(plan.view(), windows, 5_000, true, 0, true)) : Stream.empty();
    }
}
