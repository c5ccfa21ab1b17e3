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
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.cube.aggregate.ViewLocationSpecializer;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.audit.PlayedBatch;
import skycube.lab.load.TrafficOptions;
import skycube.lab.traffic.Query;
import skycube.sql.BundleMember;
import skycube.sql.Plan;

/** The traffic of all the light sites of a run. It follows from the run's arguments, so any machine can audit it. */
public final class LightTraffic {
    private final Schema schema;
    private final Map<Integer, TotalledBatches> reelsByBatchSize = new TreeMap<>();
    private final List<List<SiteLocation>> groups;
    private final double thinFloodPart;
    private final Map<String, BatchSchedule> playlists = new LinkedHashMap<>();
    private final Map<String, Plan> plans = new ConcurrentHashMap<>();
    private final List<Plan> asked;
    private final Set<View> listedInFull;

    /** @param sites in the topology's order */
    public LightTraffic(
            Schema schema,
            List<TwinPlan.Site> sites,
            TrafficOptions traffic,
            LightOptions options,
            List<Query> queries) {
        options.validate();
        this.schema = schema;
        thinFloodPart = options.thinFloodPart();
        List<SiteLocation> places = sites.stream().map(TwinPlan.Site::place).toList();
        groups = TwinPlan.groups(sites, options.originals()).stream()
                .map(group -> group.stream().map(TwinPlan.Site::place).toList())
                .toList();
        for (List<SiteLocation> group : groups) {
            int original = places.indexOf(group.getFirst());
            TotalledBatches reel = reelsByBatchSize.computeIfAbsent(
                    LightOptions.batchSize(options.size(original)),
                    size -> new TotalledBatches(traffic.profile(), size == 1 ? "reel" : "reel of " + size, (int)
                            Math.ceil(size * traffic.rate() / options.meanSize())));
            var playlist = new BatchSchedule(reel, group.getFirst(), options.order(original));
            group.forEach(place -> playlists.put(place.site(), playlist.copyAt(place)));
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

    /** Makes the records again that the sites have played in that span, which must lie inside their traffic. */
    public LightSiteRecords truth(Span span, Path scratch) throws IOException, SQLException {
        var batches = new ArrayList<PlayedBatch>();
        reelsByBatchSize.values().forEach(reel -> batches.addAll(reelBatches(reel, span)));
        for (double part : Set.copyOf(List.of(1.0, thinFloodPart))) {
            for (List<SiteLocation> group : groups) {
                seconds(span)
                        .mapToObj(second -> floodBatch(group, second, part))
                        .filter(batch -> batch.records() > 0)
                        .forEach(batches::add);
            }
        }
        return new LightSiteRecords(schema, batches, this::floodPart, scratch);
    }

    /** Each begins with an original, and the rest are its twins. */
    public List<List<SiteLocation>> groups() {
        return groups;
    }

    /** Totals the reels for the run's queries, which takes seconds, and returns their plans. */
    List<Plan> prepare() {
        List<View> views = asked.stream().flatMap(this::viewsOf).distinct().toList();
        reelsByBatchSize.values().forEach(reel -> reel.prepare(views, this::floodPart));
        reelsByBatchSize.values().forEach(reel -> reel.prepareBundlesOf(views));
        return asked;
    }

    Plan plan(String sql) {
        return plans.computeIfAbsent(sql, _ -> Plan.compile(schema, sql));
    }

    private List<PlayedBatch> reelBatches(TotalledBatches reel, Span span) {
        List<PlayedBatch> batches = IntStream.range(0, reel.records().batches())
                .mapToObj(batch -> new PlayedBatch(
                        () -> reel.records().batch().apply(batch),
                        reel.records().batchRecords(),
                        0,
                        new ArrayList<>()))
                .collect(Collectors.toCollection(ArrayList::new));
        for (BatchSchedule playlist : playlists.values()) {
            seconds(span)
                    .filter(_ -> playlist.reel() == reel)
                    .forEach(second -> playlist.batches(second)
                            .forEach(batch -> batches.get(batch).plays().add(play(playlist.place(), second))));
        }
        return batches;
    }

    private PlayedBatch floodBatch(List<SiteLocation> group, long second, double part) {
        BatchSchedule original = playlist(group.getFirst().site());
        return new PlayedBatch(
                () -> original.flood(second),
                original.floodRecords(second, part),
                part,
                group.stream().map(place -> play(place, second)).toList());
    }

    private static PlayedBatch.Play play(SiteLocation place, long second) {
        return new PlayedBatch.Play(place, second + 1, 1000 * second);
    }

    private static LongStream seconds(Span span) {
        return LongStream.range(span.start() / 1000, span.end() / 1000);
    }

    private double floodPart(String sql) {
        return viewsOf(plan(sql)).findFirst().map(this::floodPart).orElse(1.0);
    }

    /** A bundle is a listing, and its members must get the same records from it as from their own views. */
    private double floodPart(View view) {
        return listedInFull.contains(view) || BundleMember.of(view).isPresent() ? 1 : thinFloodPart;
    }

    private Stream<View> viewsOf(Plan plan) {
        boolean testsPlace = Stream.of(Column.Location.values()).anyMatch(plan.view()::tests);
        return playlists.values().stream()
                .map(BatchSchedule::place)
                .filter(plan::covers)
                .limit(testsPlace ? Long.MAX_VALUE : 1)
                .map(place -> ViewLocationSpecializer.bind(plan.view(), place));
    }
}
