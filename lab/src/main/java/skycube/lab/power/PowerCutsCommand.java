package skycube.lab.power;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;
import skycube.cube.Span;
import skycube.lab.client.Folders;
import skycube.lab.cluster.NodeLaunchSettings;

@Command(
        name = "power-cuts",
        description = "Lab: cut the power of real nodes under load, and check every receipt and answer.")
public final class PowerCutsCommand implements Subcommand, Callable<Integer> {
    enum Targets {
        site,
        hubs,
        all
    }

    @Option(names = "--project", paramLabel = "DIR", description = "Run the nodes of another checkout.")
    private @Nullable Path project;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "A new folder for the logs, and for the nodes' folders if the run fails.")
    private @Nullable Path named;

    @Option(names = "--targets", description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private Targets targets = Targets.all;

    @Option(names = "--seconds", description = "For which outages begin. Default: ${DEFAULT-VALUE}.")
    private int seconds = 600;

    @Option(names = "--rate", description = "Records a second, of 400 bytes each. Default: ${DEFAULT-VALUE}.")
    private int rate = 2_000;

    @Option(names = "--seed", description = "It decides the outages, but not their timing. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--ignore-syncs",
            paramLabel = "TEXT",
            description = "Plant a bug: syncs of paths that contain this do nothing.")
    private @Nullable String ignored;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path out = Folders.fresh(named, "skycube-power-cuts");
        System.out.println("The logs are in " + out);
        NodeLaunchSettings launcher =
                project == null ? NodeLaunchSettings.ofThisBuild() : NodeLaunchSettings.of(project);
        var outages = new SplittableRandom(seed);
        try (var run = new PowerCutRun(out, launcher.frugal(), rate, outages.split(), System.out::println)) {
            for (Machine machine : ignored == null ? List.<Machine>of() : run.machines()) {
                machine.disk().ignoreSyncsOf(String.valueOf(ignored));
            }
            run.start();
            long endMillis = System.currentTimeMillis() + seconds * 1_000L;
            while (System.currentTimeMillis() < endMillis && run.violations().isEmpty()) {
                run.suffer(Outage.draw(
                        targets == Targets.hubs ? List.of() : run.site(),
                        targets == Targets.site ? List.of() : run.hubs(),
                        outages));
                if (outages.nextBoolean()) {
                    run.awaitSeal(System.currentTimeMillis() - Span.SLICE_MILLIS);
                }
            }
            if (run.violations().isEmpty()) {
                run.finish();
            }
            System.out.println("violations " + run.violations().size());
            if (!run.violations().isEmpty()) {
                return 1;
            }
        }
        Folders.delete(out.resolve("data"));
        Folders.delete(out.resolve("synced"));
        return 0;
    }
}
