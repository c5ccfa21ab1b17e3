package skycube.lab.power;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import skycube.lab.client.NodeHttpClient;
import skycube.lab.client.RegisteredQuery;
import skycube.lab.client.Tasks;
import skycube.lab.client.Wait;
import skycube.lab.cluster.Cluster;
import skycube.lab.cluster.NodeLaunchSettings;
import skycube.lab.cluster.TopologyBuilder;
import skycube.lab.shaper.Link;
import skycube.lab.traffic.Query;

/** One site and two hubs on {@link VolatileDisk}s, under load and watched by the judges. */
final class PowerCutRun implements AutoCloseable {
    private static final String SITE = "s0";
    private static final Duration WINDOW = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** Checkpoints come every 20 s, and files of the roll-up every minute. */
    private static final long TRIGGER_PATIENCE_MILLIS = 45_000;

    private final RandomGenerator random;
    private final Consumer<String> progress;
    private final Cluster cluster;
    private final List<Machine> site = new ArrayList<>();
    private final List<Machine> hubs = new ArrayList<>();
    private final Producers producers;
    private final SiteJudge siteJudge;
    private final List<HubJudge> hubJudges = new ArrayList<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final Tasks clients = new Tasks();

    /** Starts nothing yet. */
    PowerCutRun(
            Path folder,
            NodeLaunchSettings launcher,
            int recordsPerSecond,
            RandomGenerator random,
            Consumer<String> progress)
            throws IOException, InterruptedException {
        this.random = random;
        this.progress = progress;
        var recorder = SyncRecorder.in(folder);
        TopologyBuilder blueprint = TopologyBuilder.local(1);
        blueprint.root().withObject("retention").put("records", SiteJudge.RETENTION.toMinutes() + "m");
        blueprint.write(folder.resolve(Cluster.TOPOLOGY));
        cluster = new Cluster(
                folder.resolve(Cluster.TOPOLOGY),
                new NodeLaunchSettings(
                        recorder.preloadedInto(launcher.command()), launcher.siteOptions(), launcher.hubOptions()),
                recorder.data(),
                folder.resolve("logs"));
        for (NodeHttpClient node : cluster.clients().nodesOf(SITE)) {
            site.add(new Machine(node.name(), cluster.node(node.name()), recorder.newDisk(node.name())));
        }
        for (String hub : cluster.clients().hubNames()) {
            hubs.add(new Machine(hub, cluster.node(hub), recorder.newDisk(hub)));
        }
        producers = new Producers(cluster.clients().ingestAt(SITE), recordsPerSecond);
        siteJudge = new SiteJudge(cluster.clients().nodesOf(SITE), producers, System.currentTimeMillis(), this::report);
    }

    List<Machine> site() {
        return site;
    }

    List<Machine> hubs() {
        return hubs;
    }

    List<Machine> machines() {
        return Stream.concat(site.stream(), hubs.stream()).toList();
    }

    List<String> violations() {
        return violations;
    }

    /** Returns once records are being saved. */
    void start() throws IOException, InterruptedException {
        cluster.startOn(_ -> true, _ -> new Link(200, Duration.ofMillis(10)));
        cluster.awaitHealthy();
        List<Query> queries = List.of(
                new Query("totals", SiteJudge.TOTALS, (int) WINDOW.toSeconds()).withRefresh(1),
                new Query("paths", "SELECT path, count(*) AS n FROM requests GROUP BY path", (int) WINDOW.toSeconds()));
        for (RegisteredQuery query : RegisteredQuery.register(cluster.clients().hubs(), queries)) {
            cluster.clients().hubs().forEach(hub -> hubJudges.add(new HubJudge(hub, query, producers, this::report)));
        }
        hubJudges.forEach(judge -> clients.start(judge::watch));
        producers.start(clients);
        awaitReceipts();
    }

    /** Returns once the cluster has recovered, and the site's records have been checked. */
    void suffer(Outage outage) throws IOException, InterruptedException {
        String moment = awaitMoment(outage);
        stopAndRestart(outage.kind(), outage.victims(), moment);
        if (outage.isRepeated()) {
            Thread.sleep(random.nextLong(1_000, 12_000));
            requireNoCrash();
            stopAndRestart(Outage.Kind.POWER_CUT, outage.victims(), "again");
        }
        cluster.awaitHealthy();
        awaitReceipts();
        siteJudge.check();
        for (Machine hub : hubs) {
            // The other hub would hide this loss, unless the same cut had cost both stores.
            if (Files.exists(hub.process().data().resolve("store.damaged.1"))) {
                report(hub.name() + " has set its store aside as damaged");
            }
        }
    }

    /** A new leader holds its seals for a while. So without such waits, nothing would be sealed, totalled or expired between outages. */
    void awaitSeal(long millis) throws IOException, InterruptedException {
        Wait.until("the seal of " + millis, PATIENCE, () -> producers.settledBefore() >= millis);
    }

    /** Waits until all that has a receipt by now is sealed and final, and checks it. */
    void finish() throws IOException, InterruptedException {
        long end = Wait.next(WINDOW.toMillis());
        awaitSeal(end);
        siteJudge.check();
        long answers = 0;
        for (HubJudge judge : hubJudges) {
            answers += judge.finish(end);
        }
        requireNoCrash();
        progress.accept("checked " + producers.saved().size() + " receipts and " + answers + " exact answers");
    }

    @Override
    public void close() throws IOException {
        try (cluster) {
            clients.close();
        }
    }

    private String awaitMoment(Outage outage) throws IOException, InterruptedException {
        Thread.sleep(random.nextLong(5_000));
        requireNoCrash();
        if (!(outage.amid().orElse(null) instanceof String path)) {
            return "at random";
        }
        List<VolatileDisk> disks = outage.victims().stream().map(Machine::disk).toList();
        for (VolatileDisk disk : disks) {
            disk.armTrigger(path);
        }
        for (long end = System.currentTimeMillis() + TRIGGER_PATIENCE_MILLIS;
                System.currentTimeMillis() < end;
                Thread.sleep(1)) {
            if (!disks.stream().allMatch(VolatileDisk::isTriggerArmed)) {
                return "amid a sync of " + path;
            }
        }
        return "at random, since no sync of " + path + " came";
    }

    private void stopAndRestart(Outage.Kind kind, List<Machine> victims, String moment)
            throws IOException, InterruptedException {
        try (var kills = new Tasks()) {
            victims.forEach(victim -> kills.start(victim.process()::kill));
            kills.join();
        }
        var losses = new ArrayList<String>();
        for (Machine victim : victims) {
            victim.disk().disarmTrigger();
            losses.add(kind == Outage.Kind.KILL ? victim.name() : victim.losePower(random));
        }
        if (kind == Outage.Kind.POWER_CUT_AND_LOST_DISK) {
            victims.getFirst().disk().replace();
        }
        progress.accept(LocalTime.now(ZoneOffset.UTC).withNano(0) + " " + kind + " " + moment + ": " + losses);
        for (Machine victim : victims) {
            victim.process().start();
        }
    }

    private void awaitReceipts() throws IOException, InterruptedException {
        int before = producers.saved().size();
        Wait.until("new receipts", PATIENCE, () -> producers.saved().size() > before + 20 || clients.hasEnded());
        if (clients.hasEnded()) {
            clients.close(); // It throws what a client has met.
        }
    }

    private void requireNoCrash() throws IOException {
        if (!cluster.crashes().isEmpty()) {
            throw new IOException(cluster.crashes().getFirst());
        }
    }

    private void report(String violation) {
        if (!violations.contains(violation)) {
            violations.add(violation);
            progress.accept("VIOLATION " + violation);
        }
    }
}
