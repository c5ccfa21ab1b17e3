package skycube.hub.fleet;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.history.CountedLogPrefix;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.SiteReceiver;
import skycube.wire.Feature;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.TopologyRefusedException;

/** Turns an operator's commands into changes of the fleet. It also accepts the losses that were accepted at a site. */
public final class FleetCommands {
    /** Each loss changes the fleet and rewrites the totals of all open windows, so further ones wait, unless an operator accepts them at a hub. */
    private static final int MAX_DECLARED_LOSSES_PER_HOUR = 6;

    private final ActiveFleet active;
    private final LinkComponents links;
    private final FleetVoting voting;
    private final FleetChangeQueue changes;
    private final MissedChangeCheck check;
    private final Predicate<Now> isRemovalWaiting;
    private final PendingWriteOffs pendingWriteOffs = new PendingWriteOffs();
    private final Set<String> acceptingLoss = new HashSet<>();

    /** @param isRemovalWaiting whether the removal of the other hub waits for absent sites to be written off */
    FleetCommands(ActiveFleet active, LinkComponents links, FleetVoting voting, Predicate<Now> isRemovalWaiting) {
        this.active = active;
        this.links = links;
        this.voting = voting;
        changes = voting.changes();
        check = voting.check();
        this.isRemovalWaiting = isRemovalWaiting;
    }

    /** @param growth makes the next schema from the one in force when the change is proposed. It refuses by an {@link IllegalArgumentException}. */
    public CompletableFuture<ChangeOutcome> growSchema(UnaryOperator<Schema> growth, Now now) {
        return changes.askByCommand(
                (fleet, _, _) -> {
                    try {
                        return fleet.withSchema(growth.apply(fleet.schema()));
                    } catch (IllegalArgumentException e) {
                        throw new TopologyRefusedException(
                                "a schema can only gain columns, and nothing has changed: " + e.getMessage());
                    }
                },
                now);
    }

    /** Adds the site or changes its entry, just as if a hub were restarted with a file in which only that had been edited. */
    public CompletableFuture<ChangeOutcome> putSite(FleetSite wanted, Now now) {
        return changes.askByCommand((fleet, agreedBy, _) -> TopologyFileEdits.withSite(fleet, wanted, agreedBy), now);
    }

    /** @param objection why the nodes may not all read that format */
    public CompletableFuture<ChangeOutcome> confirmFormat(int format, Optional<String> objection, Now now) {
        if (format > active.get().format() && objection.isPresent()) {
            return CompletableFuture.completedFuture(changes.refuseAtOnce(objection.get()));
        }
        return changes.askByCommand((fleet, _, _) -> fleet.withFormat(format), now);
    }

    public CompletableFuture<ChangeOutcome> writeOff(String site, long from, Now now) {
        FleetChangeQueue.Edit edit = (fleet, agreedBy, time) -> {
            Fleet edited = fleet.with(writtenOff(siteOf(fleet, site), from, agreedBy));
            if (!edited.equals(fleet)
                    && !changes.lacksQuorumFor(edited, time)
                    && (changes.sitesLackedBy(edited, time).isPresent() || isRemovalWaiting.test(time))) {
                pendingWriteOffs.add(site, from, now);
            }
            return withNeededWriteOffs(edited, agreedBy, time);
        };
        return changes.askByCommand(edit, now).thenApply(outcome -> pendingWriteOffs.explain(site, now, outcome));
    }

    /** Those of the sites whose write-off was asked for, and has yet to be carried out. */
    Set<String> awaitingWriteOff(List<String> sites, Now now) {
        return pendingWriteOffs.of(sites, now).keySet();
    }

    /** If this hub lacks sites to decide on that version, it also writes off the absent ones for which that was asked. */
    Fleet withNeededWriteOffs(Fleet edited, long agreedBy, Now now) {
        if (edited.equals(active.get()) || changes.sitesLackedBy(edited, now).isEmpty()) {
            return edited;
        }
        List<String> lacked = Stream.concat(
                        links.voters().outOfReach(edited.voters(), now).stream(),
                        check.sitesAwaitedUnder(edited, now).stream())
                .toList();
        Fleet next = edited;
        for (Map.Entry<String, Long> asked : pendingWriteOffs.of(lacked, now).entrySet()) {
            FleetSite site = siteOf(edited, asked.getKey());
            next = site.writeOff().isPresent() ? next : next.with(writtenOff(site, asked.getValue(), agreedBy));
        }
        return next;
    }

    private static FleetSite writtenOff(FleetSite site, long wantedFrom, long agreedBy) {
        var asked = new FleetSite.WriteOff(Span.sliceOf(wantedFrom), agreedBy);
        FleetSite next = site.with(asked);
        long from = next.writeOff().orElseThrow().from();
        if (from != asked.from()) {
            throw new TopologyRefusedException(
                    ("%s is written off from %s already. Windows since then may be final without"
                                    + " it, so a write-off can only be moved to an earlier time")
                            .formatted(site.name(), Instant.ofEpochMilli(from)));
        }
        return next;
    }

    /** Lets the site go on with the history of its log that either hub now refuses. Without one, it changes nothing. */
    public CompletableFuture<ChangeOutcome> acceptLoss(String site, Now now) {
        if (active.get().site(site).filter(this::couldHideNewLoss).isPresent()) {
            return CompletableFuture.completedFuture(changes.refuseAtOnce("this hub does not hear " + site
                    + ", so it cannot tell whether there is a new loss. Start the site's nodes, and ask a hub whose"
                    + " status calls it REFUSED"));
        }
        return changes.askByCommand(
                (fleet, agreedBy, _) -> {
                    FleetSite present = siteOf(fleet, site);
                    return voting.lossToAccept(site, agreedBy)
                            .map(loss -> fleet.with(
                                    (Feature.DOUBTFUL_DRAINS.isOnIn(fleet) ? present.doubtingDrainsIn(loss) : present)
                                            .with(loss)))
                            .orElse(fleet);
                },
                now);
    }

    /** A repeated request finds its loss accepted. An earlier loss must not pass for that while the site has yet to report. */
    private boolean couldHideNewLoss(FleetSite site) {
        return !site.losses().isEmpty()
                && voting.lossToAccept(site.name(), 0).isEmpty()
                && !links.catalogs().hasCatalogOf(site.name());
    }

    void poll(Now now) {
        pendingWriteOffs.forgetThoseOf(
                site -> links.voters().isInReach(site, now) && links.catalogs().hasCatalogOf(site));
        acceptDeclaredLosses(now);
    }

    /** An operator who accepted a loss at the site need not accept it again here. */
    private void acceptDeclaredLosses(Now now) {
        for (SiteReceiver receiver : links.sites().active()) {
            String site = receiver.site().name();
            if (receiver.fork().filter(CountedLogPrefix.Fork::isDeclared).isPresent()
                    && !hasManyRecentLosses(receiver.site(), now)
                    && acceptingLoss.add(site)) {
                var _ = acceptLoss(site, now).thenRun(() -> acceptingLoss.remove(site));
            }
        }
    }

    private boolean hasManyRecentLosses(FleetSite site, Now now) {
        long hourAgo = links.sites().latestTime(now) - Duration.ofHours(1).toMillis();
        return site.losses().stream().filter(loss -> loss.agreedBy() > hourAgo).count() >= MAX_DECLARED_LOSSES_PER_HOUR;
    }

    private static FleetSite siteOf(Fleet fleet, String name) {
        return fleet.site(name)
                .orElseThrow(() -> new TopologyRefusedException("the cluster has no site named " + name));
    }
}
