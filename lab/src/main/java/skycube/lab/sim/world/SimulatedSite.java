package skycube.lab.sim.world;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Batch;
import skycube.site.LeaseRequest;
import skycube.site.Retention;
import skycube.site.RollUpCopySource;
import skycube.site.ScanPeer;
import skycube.site.SiteLog;
import skycube.site.ingest.FleetStandingCheck;
import skycube.site.log.state.Command;
import skycube.site.log.state.LeaseSummary;
import skycube.site.log.state.RollUpProgress;
import skycube.site.log.state.RollUpQuorum;
import skycube.site.log.state.SealPolicy;
import skycube.site.log.state.SiteDrain;
import skycube.site.log.state.SiteSettings;
import skycube.site.views.SiteCube;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;

/**
 * A site's three nodes, with Raft reduced to what it promises: one committed log, which only a leader in touch with
 * another node extends, and which each node applies at its own pace. A deposed leader may not know it for a while.
 */
public final class SimulatedSite {
    private static final long LATENESS_MILLIS = 2_000;

    private record Reign(SimulatedNode leader, SealPolicy policy) {}

    private final World world;
    private final ClusterLayout.Site layout;
    private final SplittableRandom random;
    /** These have a source of their own, so that drawing one moves no other event of a seed. */
    private final SplittableRandom epochIds;

    private final List<SimulatedNode> nodes;
    private @Nullable Reign reign;
    private boolean expires;
    private SimulatedLog log = new SimulatedLog();
    private long tickMillis = 100;
    private long electionAt;
    private long notedAt;

    SimulatedSite(World world, ClusterLayout.Site layout, ClusterLayout file, long memoryBytes) {
        this.world = world;
        this.layout = layout;
        this.random = world.random();
        this.epochIds = new SplittableRandom(
                31L * layout.name().hashCode() + world.timeline().now());
        this.nodes = Stream.generate(() -> new SimulatedNode(world, this, file, memoryBytes))
                .limit(3)
                .toList();
        nodes.forEach(node -> world.timeline().after(random.nextInt(500), node::start));
        world.timeline().after(tickMillis, this::tick);
    }

    /** From now on it seals, elects and polls its leader only that often, and its followers more seldom. No node may fail. */
    public void tickEvery(long millis) {
        tickMillis = millis;
        nodes.forEach(node -> node.machine().pollEvery(node.believesItLeads() ? millis : 10 * millis));
    }

    public ClusterLayout.Site layout() {
        return layout;
    }

    public List<SimulatedNode> nodes() {
        return nodes;
    }

    public Optional<SimulatedNode> leader() {
        return Optional.ofNullable(reign)
                .map(Reign::leader)
                .filter(leader -> leader.believesItLeads()
                        && leader.isInTouch()
                        && inTouch().size() > 1);
    }

    public SimulatedLog log() {
        return log;
    }

    /** For a site whose nodes are all down: they find that log in their folders when they start. */
    public void replaceLog(SimulatedLog other) {
        log = other;
        reign = null;
        nodes.forEach(SimulatedNode::replaceFolder);
    }

    public LogHistory history() {
        return log.state().history();
    }

    public Catalog catalog() {
        return log.state().catalog();
    }

    /** Empty if the site cannot save just now. */
    public Optional<SiteLog.Receipt> save(SiteLog.@Nullable Sender sender, Batch batch) {
        return save(new SiteLog.Submission(sender, batch, List.of(), 0));
    }

    /** Returns whether the site has taken the request. */
    public boolean changeLease(LeaseRequest request) {
        return leader().isPresent()
                && commit(new Command.ChangeLease(request)).orElseThrow() instanceof SiteLog.LeaseReceipt;
    }

    public void setLateness(long millis) {
        commit(new Command.Configure(SiteSettings.of(log.state().settings().retention(), millis)));
    }

    public void setProducerWait(long millis) {
        commit(new Command.Configure(log.state().settings().withProducerWait(millis)));
    }

    /** Empty if the site cannot save just now. */
    public Optional<SiteLog.Receipt> save(SiteLog.Submission submission) {
        if (reign == null || leader().isEmpty() || mayBePostponed()) {
            return Optional.empty();
        }
        var outcome = commit(new Command.Save(submission, new byte[0]));
        if (outcome.orElseThrow() instanceof SiteLog.Receipt
                && submission.sender() instanceof SiteLog.Sender sender
                && submission.renewal() == null) {
            reign.policy()
                    .onBatch(
                            sender.producer(),
                            submission.batch(),
                            reign.leader().siteTime());
        }
        return outcome.filter(SiteLog.Receipt.class::isInstance).map(SiteLog.Receipt.class::cast);
    }

    void remember(SimulatedNode asker, List<SignedEntry> entries) {
        if (asker.isInTouch() && leader().isPresent() && !entries.stream().allMatch(catalog()::has)) {
            commit(new Command.Remember(entries, world.timeline().now()));
        }
    }

    void forget(SimulatedNode asker, List<Long> digests) {
        if (asker.isInTouch() && leader().isPresent()) {
            commit(new Command.Forget(digests));
        }
    }

    /** Only the leader is heard. */
    Optional<VoteReply> vote(SimulatedNode asker, VoteRequest request) {
        return leader().filter(asker::equals).map(_ -> log.vote(request));
    }

    private Optional<SiteLog.Outcome> commit(Command intended) {
        var outcome = log.append(world.seams().command(intended));
        leader().ifPresent(leader -> leader.machine().post(random.nextInt(5), leader::catchUp));
        return outcome;
    }

    private void tick() {
        List<SimulatedNode> inTouch = inTouch();
        if (reign != null && leader().isEmpty()) {
            reign.leader().depose();
            reign = null;
            electionAt = world.timeline().now() + random.nextInt(500, 3_000);
        }
        if (reign == null && inTouch.size() > 1 && world.timeline().now() >= electionAt) {
            SimulatedNode winner = inTouch.get(random.nextInt(inTouch.size()));
            long term = log.nextTerm();
            commit(new Command.BeginEpoch(
                    term,
                    epochIds.nextLong(1, Long.MAX_VALUE),
                    winner.siteTime().wall(),
                    log.takeFolders()));
            winner.lead(term);
            var policy = new SealPolicy(LATENESS_MILLIS, log.state().sealedBefore() == 0, winner.siteTime());
            reign = new Reign(winner, world.seams().sealing(policy, winner.siteTime()));
        }
        if (reign != null) {
            seal(reign, inTouch);
            noteChecksOfLog(reign.leader());
            inTouch.get(random.nextInt(inTouch.size())).catchUp();
        }
        nodes.forEach(node -> node.follow(leader()));
        world.timeline().after(tickMillis, this::tick);
    }

    private void seal(Reign reign, List<SimulatedNode> inTouch) {
        SimulatedNode leader = reign.leader();
        inTouch.stream().filter(node -> node != leader).forEach(node -> leader.readClock(nodes.indexOf(node), node));
        SiteDrain drain = log.state().hubCheckResults().drain();
        long sealedBefore = log.state().sealedBefore();
        SiteSettings settings = log.state().settings();
        reign.policy().setDrain(drain);
        reign.policy().setLateness(settings.latenessMillis());
        boolean isRefusing = drain.whyNoBatchIsSaved(sealedBefore).isPresent()
                || log.state().isPuttingOffRecords()
                || (sealedBefore > 0 && mayBePostponed());
        int savingPeers = isRefusing ? 0 : inTouch.size() - 1;
        long due = reign.policy().poll(sealedBefore, savingPeers, leader.siteTime());
        LeaseSummary leases = log.state().leaseSummary();
        if (savingPeers > 0
                && !reign.policy().excusesLeases(sealedBefore, leader.siteTime())
                && leases.needsNote(world.timeline().now() - notedAt)) {
            notedAt = world.timeline().now();
            commit(new Command.NoteServing(leader.siteTime().wall()));
        }
        long limit = drain.sealLimit(
                sealedBefore,
                due,
                leases,
                settings,
                inTouch.size() > 1 ? leader.siteTime().wall() : 0);
        if (limit > sealedBefore) {
            // Outside a drain it proposes more than the leases allow, as a leader does that has yet to hear of one.
            long before = drain.isUnderWay(sealedBefore) ? limit : Math.max(due, limit);
            long neededFrom = expires ? Math.min(leader.neededFrom(), before) : 0;
            var held = new RollUpProgress(
                    heldBy(inTouch, SiteCube::rolledUpBefore), heldBy(inTouch, SiteCube::retainedBefore));
            commit(new Command.Seal(before, expires ? Math.min(held.keepFrom(neededFrom), before) : 0, neededFrom));
        }
    }

    private boolean mayBePostponed() {
        return FleetStandingCheck.mayBePostponed(
                layout.name(),
                layout.since() != Long.MIN_VALUE,
                catalog().fleet(),
                log.state().hubCheckResults());
    }

    private void noteChecksOfLog(SimulatedNode leader) {
        var hubChecks = leader.checksOfLog();
        if (!log.state().hubCheckResults().with(hubChecks).equals(log.state().hubCheckResults())) {
            commit(new Command.NoteFleetNews(hubChecks));
        }
    }

    private static long heldBy(List<SimulatedNode> nodes, Function<SiteCube, Long> heldBefore) {
        return RollUpQuorum.heldBefore(
                nodes.stream().map(SimulatedNode::cube).map(heldBefore).toList());
    }

    /** From now on records expire, as on real nodes. Without this call they never do. */
    public void expireAfter(Retention retention) {
        expires = true;
        commit(new Command.Configure(SiteSettings.of(retention, LATENESS_MILLIS)));
    }

    List<RollUpCopySource> peersOf(SimulatedNode node) {
        return nodes.stream()
                .filter(other -> other != node)
                .<RollUpCopySource>map(other -> other::readRollUp)
                .toList();
    }

    /** A node hears of a follower's failure only later, so those that are down or cut off are among them. */
    List<ScanPeer> followersOf(SimulatedNode node) {
        return nodes.stream()
                .filter(other -> other != node)
                .<ScanPeer>map(other -> other::scan)
                .toList();
    }

    private List<SimulatedNode> inTouch() {
        return nodes.stream().filter(SimulatedNode::isInTouch).toList();
    }
}
