package skycube.lab.views;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.View;
import skycube.cube.ViewDemand;
import skycube.cube.WindowSeries;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.sql.Plan;

/** The views and windows that a mix of queries asks of one site among sixty. */
record Workload(List<ViewDemand> demands) {
    static final SiteLocation PLACE = new SiteLocation("site-0", "region-0");

    static Workload of(int queries, List<String> extraSql) {
        List<SiteLocation> places = IntStream.range(0, 60)
                .mapToObj(site -> new SiteLocation("site-" + site, "region-" + site % 5))
                .toList();
        return new Workload(Stream.concat(
                        QueryMixGenerator.mix(queries, Profile.DEFAULT, places).stream(),
                        extraSql.stream().map(sql -> new Query("extra", sql, 60)))
                .flatMap(Workload::demand)
                .distinct()
                .toList());
    }

    Set<View> views() {
        return demands.stream().map(ViewDemand::view).collect(Collectors.toSet());
    }

    private static Stream<ViewDemand> demand(Query query) {
        Plan plan = Plan.compile(Schema.CDN, query.sql());
        var windows = new WindowSeries(query.windowSeconds() * 1000L, query.slideSeconds() * 1000L, LoopedLog.START);
        return plan.covers(PLACE)
                ? Stream.of(new ViewDemand(plan.view(), windows, 5_000, true, 0, true))
                : Stream.empty();
    }
}
