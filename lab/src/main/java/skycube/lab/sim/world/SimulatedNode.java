package skycube.lab.sim.world;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.cube.PositionedBatch;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.cube.ViewDemand;
import skycube.hub.SiteDemands;
import skycube.site.CatalogAndVoteLog;
import skycube.site.PaneCopySource;
import skycube.site.RetentionHorizon;
import skycube.site.RollUpCopySource;
import skycube.site.SiteLog;
import skycube.site.SiteSchema;
import skycube.site.log.state.Command;
import skycube.site.log.state.HubCheckResults;
import skycube.site.log.state.LogState;
import skycube.site.log.state.MemoryRecords;
import skycube.site.log.state.SiteClock;
import skycube.site.uplink.OutboxBudget;
import skycube.site.uplink.Uplink;
import skycube.site.views.CubeSettings;
import skycube.site.views.MemoryPaneStore;
import skycube.site.views.SiteCube;
import skycube.sql.Plan;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.Connection;
import skycube.wire.LinkCongestionController;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** One node of a site: the real replicated state, cube and uplink, wired as the site process wires them. */
public final class SimulatedNode implements CatalogAndVoteLog {
    private static final long NO_TERM = 0;
    /** Long enough for its site to notice that a leader is gone. */
    private static final long RESTART_MILLIS = 300;

    private final World world;
    private final SimulatedSite site;
    private final long memoryBytes;
    private final SplittableRandom random;
    /** These have a source of their own, so that a vote moves no other event of a seed. */
    private final SplittableRandom voteDelays = new SplittableRandom(1);

    private final SimulatedProcess machine;
    private MemoryRecords records = new MemoryRecords();
    private LogState state = new LogState(records);
    private SiteSchema schema;
    private SiteDemands compiler;
    private List<ViewDemand> demands = List.of();
    private MemoryPaneStore panes = new MemoryPaneStore();
    private SiteClock clock = new SiteClock();
    private @Nullable SiteCube cube;
    private @Nullable Uplink uplink;

    private int microsPerRead;
    private boolean isRehearsing;
    private boolean cubeListens;
    private Catalog shown = Catalog.EMPTY;
    private int applied;
    private long believedTerm = NO_TERM;
    private boolean deposed;
    private boolean isolated;
    private ClusterLayout file;
    /** A fault and an operator may both have stopped it. It runs again once each has started it. */
    private int stops;

    SimulatedNode(World world, SimulatedSite site, ClusterLayout file, long memoryBytes) {
        this.world = world;
        this.site = site;
        this.file = file;
        this.schema = schemaFor(file);
        this.compiler = new SiteDemands(this::compile, site.layout().name());
        this.memoryBytes = memoryBytes;
        this.random = world.random();
        this.machine = new SimulatedProcess(site.layout().name(), world.timeline(), random);
    }

    public SimulatedProcess machine() {
        return machine;
    }

    public void start() {
        stops = Math.max(0, stops - 1);
        if (stops > 0) {
            return;
        }
        var loadCosts = new LoadCosts(machine, () -> microsPerRead);
        var settings = CubeSettings.defaults().withLimits(memoryBytes, 2);
        cube = new SiteCube(new SiteCube.Parts(
                file.schema(),
                entry().place(),
                () -> records,
                () -> site.peersOf(this),
                loadCosts.metered(panes),
                machine.executor(),
                settings));
        cube.followSchema(schema);
        cube.followFleet(() -> state.catalog().fleet());
        cube.shareScansWith(() -> site.followersOf(this));
        var parts = new Uplink.Parts(
                file,
                entry(),
                loadCosts.delayed(cube),
                this,
                () -> demands,
                this::leadingTerm,
                state::history,
                world.network().dialer(machine),
                tunnels(),
                world.seams().codec(),
                new LinkCongestionController(),
                random.split(),
                memoryBytes,
                OutboxBudget.UNLIMITED,
                Uplink.WORK_TAKES_NO_TIME);
        machine.boot(
                () -> world.seams().endpoint(uplink = new Uplink(world.seams().uplink(parts))));
        setRehearsing(isRehearsing);
        cube.retainTotalsWhile(() -> uplink != null && uplink.knowsAllQueries());
        world.network().wake();
    }

    /** The log repairs itself from the other nodes, so all that a lost disk changes here is that the panes are gone. */
    public void kill() {
        stops++;
        exit();
    }

    /** Restarts it with that topology file, or leaves it the file if it has been stopped. */
    public void restartWith(ClusterLayout next) {
        kill();
        file = next;
        schema = schemaFor(file);
        compiler = new SiteDemands(this::compile, site.layout().name());
        world.timeline().after(RESTART_MILLIS, this::start);
    }

    /** For a node that is down: it forgets what it has applied, since its site now has another log. */
    void replaceFolder() {
        records = new MemoryRecords();
        state = new LogState(records);
        panes = new MemoryPaneStore();
        applied = 0;
    }

    private void exit() {
        world.network().kill(machine, random.nextBoolean());
        state.announceTo(new Deaf());
        cubeListens = false;
        shown = Catalog.EMPTY;
        demands = List.of();
        clock = new SiteClock();
        stepDown();
        if (random.nextInt(3) == 0) {
            panes = new MemoryPaneStore();
        }
    }

    /** See {@link LoadCosts}. */
    public void setCostOfARead(int micros) {
        microsPerRead = micros;
    }

    /** See {@link Uplink#setRehearsing}. */
    public void setRehearsing(boolean isWanted) {
        isRehearsing = isWanted;
        if (uplink != null) {
            uplink.setRehearsing(isWanted);
        }
    }

    /** Cuts it off from the other nodes, but not from the hubs. */
    public void setIsolated(boolean isolated) {
        this.isolated = isolated;
        world.network().wake();
    }

    @Override
    public Catalog catalog() {
        return shown;
    }

    @Override
    public AddedFieldStartTimes keptFrom() {
        return state.hubCheckResults().keptFrom();
    }

    @Override
    public long latenessMillis() {
        return state.settings().latenessMillis();
    }

    /** The one by which it would parse a body now. */
    public Schema schema() {
        return schema.get();
    }

    @Override
    public void remember(List<SignedEntry> entries) {
        machine.post(random.nextInt(50), () -> site.remember(this, entries));
    }

    @Override
    public CompletableFuture<VoteReply> vote(VoteRequest request) {
        var reply = new CompletableFuture<VoteReply>();
        machine.post(
                voteDelays.nextInt(50),
                () -> site.vote(this, request)
                        .map(given -> clock.withOwnTime(given, machine.now()))
                        .ifPresent(reply::complete));
        return reply;
    }

    @Override
    public SealDigest newestMark() {
        return state.newestMark();
    }

    @Override
    public void forget(List<Long> digests) {
        machine.post(random.nextInt(50), () -> site.forget(this, digests));
    }

    /** The cube of its present or its last life. */
    public SiteCube cube() {
        return requireNonNull(cube);
    }

    /** Call it while the node is down. */
    public void losePanes() {
        panes = new MemoryPaneStore();
    }

    /** The size of the totals that it keeps of expired records, since a hub still needs them. */
    public long retainedBytes() {
        return panes.list().entrySet().stream()
                .filter(file -> file.getKey().startsWith("retained-"))
                .mapToLong(file -> file.getValue())
                .sum();
    }

    public RetentionHorizon horizon() {
        return records.horizon();
    }

    HubCheckResults checksOfLog() {
        return requireNonNull(uplink).checksOfLog(state.hubCheckResults(), state.sealedBefore());
    }

    long neededFrom() {
        return requireNonNull(uplink).neededFrom();
    }

    byte[] readRollUp(RollUpCopySource.Family family, Span span, long offset) throws IOException {
        if (!isInTouch()) {
            throw new IOException("the node is out of reach");
        }
        return cube().readRollUp(family, span, offset);
    }

    /** A scan takes no time here, so a reply comes at once or never. A node that is cut off from the log replies too, and is behind. */
    CompletableFuture<byte[]> scan(byte[] request) {
        return machine.isRunning()
                ? CompletableFuture.supplyAsync(() -> cube().scanServer().reply(request), Runnable::run)
                : new CompletableFuture<>();
    }

    /** False after a restart, however quick. */
    boolean believesItLeads() {
        return believedTerm != NO_TERM;
    }

    boolean isInTouch() {
        return machine.isRunning() && !isolated;
    }

    void lead(long term) {
        stepDown();
        believedTerm = term;
        catchUp();
    }

    /** It goes on as if it led, for far longer than Raft would let it if it is cut off. */
    void depose() {
        long term = believedTerm;
        deposed = term != NO_TERM;
        machine.post(
                0,
                () -> machine.post(random.nextInt(isolated ? 20_000 : 1_000), () -> {
                    if (believedTerm == term) {
                        stepDown();
                    }
                }));
    }

    void catchUp() {
        if (!isInTouch() || deposed || cube == null) {
            return;
        }
        List<Command> commands = site.log().commands();
        while (applied < commands.size()) {
            Command command = commands.get(applied++);
            if (command instanceof Command.Vote(VoteRequest.TellTime(long time))) {
                clock.onFleetTime(time, machine.now());
            }
            state.apply(command);
        }
        if (shown != state.catalog() && conflictsWithFleet()) {
            exit();
            return;
        }
        if (!cubeListens && state.position() > 0) {
            state.announceTo(cube);
            cubeListens = true;
        }
        if (shown != state.catalog()) {
            shown = state.catalog();
            demands = compiler.of(shown);
            cube.keepFor(demands);
        }
    }

    void follow(Optional<SimulatedNode> leader) {
        if (machine.isRunning() && cube != null) {
            cube.follow(leader.filter(other -> other != this && isInTouch() && cubeListens)
                    .<PaneCopySource>map(other -> other::readPane));
        }
    }

    void readClock(int number, SimulatedNode other) {
        clock.onReading(Integer.toString(number), other.machine.now().wall(), machine.now());
    }

    Now siteTime() {
        return new Now(machine.now().elapsed(), clock.millis(machine.now()));
    }

    private SortedMap<String, Connection.Dialer> tunnels() {
        var tunnels = new TreeMap<String, Connection.Dialer>();
        for (SimulatedNode other : site.nodes()) {
            if (other != this) {
                tunnels.put("node " + site.nodes().indexOf(other), hub -> {
                    int life = other.machine.life();
                    var route = new Network.Route(
                            other.machine, () -> !isolated && other.isInTouch() && other.machine.life() == life);
                    return world.network().dialer(machine, route).dial(hub);
                });
            }
        }
        return tunnels;
    }

    private byte[] readPane(long slice, int file, long offset) throws IOException {
        if (!isInTouch() || cube == null) {
            throw new IOException("no answer");
        }
        return cube.readPane(slice, file, offset);
    }

    private void stepDown() {
        believedTerm = NO_TERM;
        deposed = false;
    }

    private OptionalLong leadingTerm() {
        return believedTerm != NO_TERM && cubeListens ? OptionalLong.of(believedTerm) : OptionalLong.empty();
    }

    private SiteSchema schemaFor(ClusterLayout layout) {
        return new SiteSchema(layout.schema(), () -> state.catalog());
    }

    private Plan compile(String sql) {
        return Plan.compileStored(schema.get(), sql);
    }

    private ClusterLayout.Site entry() {
        return file.site(site.layout().name()).orElseThrow();
    }

    private boolean conflictsWithFleet() {
        return state.catalog()
                .fleet()
                .flatMap(fleet -> fleet.conflictWith(file.schema()))
                .isPresent();
    }

    /** Nobody hears the log while a restarted node replays it. */
    private record Deaf() implements SiteLog.Listener {
        @Override
        public void onReset(long position, long sealedBefore) {}

        @Override
        public void onBatch(PositionedBatch batch) {}

        @Override
        public void onSeal(long position, long sealedBefore) {}
    }
}
