package skycube.lab.trials;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skycube.app.CommandFailure;
import skycube.app.Subcommand;
import skycube.lab.audit.Findings;
import skycube.lab.client.Fault;
import skycube.lab.codecs.RecordingCodec;
import skycube.lab.light.TotalledBatches;
import skycube.lab.traffic.Profile;
import skycube.lab.traffic.Query;
import skycube.lab.traffic.QueryMixGenerator;
import skycube.wire.ClusterLayout;
import skycube.wire.FrameCodec;

@Command(
        name = "trial",
        description = {
            "Lab: measure designs against each other in virtual time, on full-rate key sets, with answers recounted.",
            "It runs every combination of the designs, cases, queries and refreshes. lab/README.md has the columns."
        })
public final class TrialCommand implements Subcommand, Callable<Integer> {
    private static final Query PATHS = new Query(
            "paths", "SELECT path, count(*) AS hits FROM requests GROUP BY path ORDER BY hits DESC LIMIT 100", 60);
    private static final String WOBBLE = ":wobble";

    @Option(
            names = "--designs",
            split = ",",
            description = "Of built, ladder, fine_ladder, whole and both_hubs. Default: built.")
    private List<String> designs = List.of("built");

    @Option(
            names = "--case",
            paramLabel = "FAULTS",
            description =
                    "Faults as in bench, with spaces between them, or `calm`."
                            + " A `wobble` is a squeeze whose share changes every few seconds, up to fourfold. May be repeated.")
    private List<String> cases = List.of("calm");

    @Option(
            names = "--queries",
            split = ",",
            description =
                    "A size of the operator mix, `bounded` for the headline queries"
                            + " with live=bounded, `on_demand` likewise, `domains` or `paths` for one top 100, or a file like those in lab/queries. Default: 3.")
    private List<String> querySets = List.of("3");

    @Option(
            names = "--refresh",
            split = ",",
            paramLabel = "SECONDS",
            description = "For all queries, in place of their own.")
    private List<Integer> refreshes = List.of(0);

    @Option(names = "--sites", description = "Default: ${DEFAULT-VALUE}.")
    private int sites = 2;

    @Option(
            names = "--read",
            paramLabel = "N",
            description = "Follow only the first N queries or parts until the traffic ends.")
    private int read = Integer.MAX_VALUE;

    @Mixin
    private TrialTrafficOptions traffic = new TrialTrafficOptions();

    @Option(names = "--mbit", description = "Of every link. Default: ${DEFAULT-VALUE}.")
    private double megabits = 20;

    @Option(names = "--minutes", description = "Of traffic. Default: ${DEFAULT-VALUE}.")
    private int minutes = 3;

    @Option(
            names = "--seed",
            description = "Of the traffic, the round trips and the wobble. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    // Sets the forecasts beside what then happened. It is off because only trials with a backlog have any. Turn it on
    // after a change to the forecast. journal/decisions/scaling.md has the figures.
    @Option(
            names = "--forecasts",
            description = "Also prints what the status foretold of the backfill after the last fault.")
    private boolean showsForecasts;

    @Option(names = "--account", description = "Also prints where the first site's bytes go, by message and by view.")
    private boolean showsAccount;

    @Option(
            names = "--costs",
            description = "Also prints what the hubs meter for each query, and what `explain` would estimate.")
    private boolean showsCosts;

    @Option(names = "--at-once", description = "How many trials run side by side. Default: ${DEFAULT-VALUE}.")
    private int atOnce = 1;

    @Option(names = "--out", paramLabel = "DIR", description = "A folder for each trial's seconds, as CSV.")
    private @Nullable Path out;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description = "Appends the first site's frames to this file, for `codecs --frames`.")
    private @Nullable Path recording;

    /** By the queries of a setup, those of which they include the parts. */
    private final Map<List<Query>, List<TrialCutQuery>> cutQueries = new HashMap<>();

    @Override
    public Integer call() throws IOException, SQLException {
        var findings = new Findings();
        List<Setup> setups = setups();
        System.out.println(TrialMetricsCollector.HEADER);
        try (var recount = new CutQueryRecount()) {
            setups.stream()
                    .gather(Gatherers.mapConcurrent(atOnce, setup -> runAndReport(setup, recount, findings)))
                    .forEachOrdered(System.out::print);
        }
        return findings.print(System.out);
    }

    private FrameCodec recorded(FrameCodec codec) {
        return recording == null ? codec : new RecordingCodec(codec, recording);
    }

    private String runAndReport(Setup setup, CutQueryRecount recount, Findings findings) {
        var trial = new Trial(setup, findings, this::recorded, showsAccount);
        TrialMetricsCollector score = trial.run();
        recount.check(setup, trial, cutQueries.getOrDefault(setup.queries(), List.of()), findings);
        if (out != null) {
            try {
                score.writeSeconds(
                        Files.createDirectories(out).resolve(setup.name().replaceAll("\\W+", "-") + ".csv"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return score.row() + "\n" + (showsForecasts ? describe(score.forecasts()) : "")
                + (showsAccount ? trial.describeAccount() : "")
                + (showsCosts ? recount.describeCosts(setup, trial) : "");
    }

    private List<Setup> setups() throws IOException {
        Profile profile = traffic.profile(seed);
        ClusterLayout layout = Setup.layout(sites, traffic.schema());
        List<TotalledBatches> reels = traffic.reels(profile, 60 * minutes);
        var setups = new ArrayList<Setup>();
        for (String set : querySets) {
            for (int refresh : refreshes) {
                var queries = new ArrayList<Query>();
                var cuts = new ArrayList<TrialCutQuery>();
                for (Query written : queries(set, profile, layout)) {
                    Query query = refresh == 0 ? written : written.withRefresh(refresh);
                    Optional<TrialCutQuery> cut = TrialCutQuery.of(layout.schema(), query);
                    cut.ifPresent(cuts::add);
                    queries.addAll(cut.map(TrialCutQuery::parts).orElse(List.of(query)));
                }
                cutQueries.put(queries, cuts);
                String name = set + (refresh == 0 ? "" : " every " + refresh + " s");
                cases.forEach(faults -> designs.forEach(design -> setups.add(new Setup(
                        String.join(", ", design, name, faults),
                        design(design),
                        layout,
                        reels,
                        queries,
                        read,
                        faults(faults),
                        Math.round(125_000 * megabits),
                        60 * minutes,
                        seed))));
            }
        }
        return setups;
    }

    private static DesignVariant design(String word) {
        return Stream.of(DesignVariant.values())
                .filter(design -> design.word().equals(word))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("there is no design named " + word + "; see --help"));
    }

    private static List<Query> queries(String set, Profile profile, ClusterLayout layout) {
        return switch (set) {
            case "domains" -> List.of(QueryMixGenerator.TOP);
            case "paths" -> List.of(PATHS);
            case "bounded" ->
                QueryMixGenerator.HEADLINE.stream().map(Query::bounded).toList();
            case "on_demand" ->
                QueryMixGenerator.HEADLINE.stream().map(Query::onDemand).toList();
            case String size
            when size.matches("\\d{1,5}") ->
                QueryMixGenerator.mix(
                        Integer.parseInt(size),
                        profile,
                        layout.sites().stream().map(ClusterLayout.Site::place).toList());
            default -> QueryFile.read(Path.of(set));
        };
    }

    private List<Fault> faults(String text) {
        return Stream.of(text.split(" +"))
                .filter(fault -> !fault.equals("calm"))
                .flatMap(fault -> fault.contains(WOBBLE)
                        ? Setup.wobble(Fault.parse(fault.replace(WOBBLE, ":squeeze")), seed).stream()
                        : Stream.of(Fault.parse(fault)))
                .toList();
    }

    /** About ten of them, evenly spaced. */
    private static String describe(List<TrialMetricsCollector.Forecast> forecasts) {
        return IntStream.iterate(0, index -> index < forecasts.size(), index -> index + 1 + forecasts.size() / 10)
                .mapToObj(forecasts::get)
                .map(forecast -> String.format(
                        Locale.ROOT,
                        "    after %3d s: backlog %,7d kB (really %,7d), final in %5.1f s (really %5.1f)%n",
                        forecast.afterMillis() / 1_000,
                        forecast.backlogBytes() / 1_000,
                        forecast.actualBytes() / 1_000,
                        forecast.millisToFinal() / 1e3,
                        forecast.actualMillis() / 1e3))
                .collect(Collectors.joining());
    }
}
