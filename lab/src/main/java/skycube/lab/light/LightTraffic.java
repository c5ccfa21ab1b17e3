package skycube.lab.light;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.app.topology.Topology;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.audit.PlayedBatch;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;
import skycube.sql.Plan;
import skycube.wire.ClusterLayout;

/** The traffic of all the light sites of a run. It follows from the run's arguments, so any machine can audit it. */
public final class LightTraffic {
    private final Schema schema;
    private final TotalledBatches reel;
    private final double thinFloodPart;
    private final Map<String, BatchSchedule> playlists = new LinkedHashMap<>();
    private final Map<String, Plan> plans = new ConcurrentHashMap<>();
    private final List<Plan> asked;
    private final Set<View> listedInFull;

    public LightTraffic(Topology topology, TrafficOptions traffic, LightOptions options, List<Query> queries) {
        options.validate();
        schema = topology.schema();
        reel = new TotalledBatches(traffic.profile(), "reel", (int) Math.ceil(traffic.rate() / options.meanSize()));
        thinFloodPart = options.thinFloodPart();
        for (ClusterLayout.Site site : topology.layout().sites()) {
            playlists.put(site.name(), new BatchSchedule(reel, site.place(), options.order(playlists.size())));
        }
        asked = queries.stream().map(query -> plan(query.sql())).distinct().toList();
        listedInFull = asked.stream()
                .filter(plan -> plan.listsAll() && plan.percentiles().isEmpty())
                .flatMap(this::viewsOf)
                .collect(Collectors.toSet());
    }

    public BatchSchedule playlist(String site) {
        return requireNonNull(playlists.get(site));
    }

    /** Makes the records again that the sites have played in that span, which must be all of their traffic. */
    public LightSiteRecords truth(Span span, Path scratch) throws IOException, SQLException {
        List<PlayedBatch> batches = reelBatches(span);
        for (double part : Set.copyOf(List.of(1.0, thinFloodPart))) {
            seconds(span)
                    .forEach(second -> playlists.values().stream()
                            .filter(playlist -> playlist.floodRecords(second, part) > 0)
                            .forEach(playlist -> batches.add(floodBatch(playlist, second, part))));
        }
        return new LightSiteRecords(schema, batches, this::floodPart, scratch);
    }

    /** Totals the reel for the run's queries, which takes seconds, and returns their plans. */
    List<Plan> prepare() {
        reel.prepare(asked.stream().flatMap(this::viewsOf).toList(), this::floodPart);
        return asked;
    }

    TotalledBatches reel() {
        return reel;
    }

    Plan plan(String sql) {
        return plans.computeIfAbsent(sql, _ -> Plan.compile(schema, sql));
    }

    private List<PlayedBatch> reelBatches(Span span) {
        List<PlayedBatch> batches = IntStream.range(0, TotalledBatches.BATCHES)
                .mapToObj(batch -> new PlayedBatch(() -> reel.source(batch), reel.batchRecords(), 0, new ArrayList<>()))
                .collect(Collectors.toCollection(ArrayList::new));
        for (BatchSchedule playlist : playlists.values()) {
            seconds(span)
                    .forEach(second -> playlist.batches(second)
                            .forEach(batch -> batches.get(batch).plays().add(play(playlist, second))));
        }
        return batches;
    }

    private PlayedBatch floodBatch(BatchSchedule playlist, long second, double part) {
        return new PlayedBatch(
                () -> reel.flood(playlist.place().site(), second),
                playlist.floodRecords(second, part),
                part,
                List.of(play(playlist, second)));
    }

    private static PlayedBatch.Play play(BatchSchedule playlist, long second) {
        return new PlayedBatch.Play(playlist.place(), second + 1, 1000 * second);
    }

    private static LongStream seconds(Span span) {
        return LongStream.range(span.start() / 1000, span.end() / 1000);
    }

    private double floodPart(String sql) {
        return viewsOf(plan(sql)).findFirst().map(this::floodPart).orElse(1.0);
    }

    private double floodPart(View view) {
        return listedInFull.contains(view) ? 1 : thinFloodPart;
    }

    private Stream<View> viewsOf(Plan plan) {
        return playlists.values().stream()
                .map(BatchSchedule::place)
                .filter(plan::covers)
                .map(place -> ViewLocationSpecializer.bind(plan.view(), place));
    }
}
