package skycube.hub.fleet;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Schema;
import skycube.cube.Span;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.ledger.CountedLogPrefix;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.TopologyRefusedException;

/** Founds a new cluster's fleet, and turns an edited topology file and an operator's commands into changes of it. */
public final class FleetManager {
    private static final Logger LOG = LoggerFactory.getLogger(FleetManager.class);
    private static final byte[] LAST_FILE_KEY = StoreTable.LAST_TOPOLOGY.prefix();
    private static final String HOW_TO_ASK =
            ". If you do want the file's values, restart this hub once with the fleet's, and then with the file's";

    /** Each loss changes the fleet and rewrites the totals of all open windows, so further ones wait, unless an operator accepts them at a hub. */
    private static final int MAX_DECLARED_LOSSES_PER_HOUR = 6;

    private final String self;
    private final Fleet file;
    private final Store store;
    private final ActiveFleet active;
    private final LinkComponents links;

    private final FleetChangeQueue changes;
    private final RemovalCheck removal;
    private final MissedChangeCheck check;
    private final PendingWriteOffs pendingWriteOffs = new PendingWriteOffs();
    private final Set<String> acceptingLoss = new HashSet<>();
    private TopologyFileEdits request;
    private List<String> outdated = List.of();
    private boolean isHistoryNoted;
    private boolean isRequestSettled;
    private boolean isRequestAsked;

    private Optional<String> refusal = Optional.empty();

    /** @param file the topology file, as a draft */
    public FleetManager(
            String self,
            Fleet file,
            Store store,
            ActiveFleet active,
            LinkComponents links,
            AnswerComponents answers,
            FleetVoting voting) {
        this.self = self;
        this.file = file;
        this.store = store;
        this.active = active;
        this.links = links;
        removal = new RemovalCheck(links, answers);
        check = voting.check();
        changes = voting.changes();
        // An emptied folder has no earlier file to compare with, so its file asks for nothing.
        Optional<Fleet> last = active.get().isDraft() ? Optional.empty() : ActiveFleet.read(store, LAST_FILE_KEY);
        request = new TopologyFileEdits(last.orElse(file), file);
        if (request.last().withHistory(file.history()).equals(file)) {
            isRequestSettled = true;
            ActiveFleet.write(store, LAST_FILE_KEY, request.last());
        }
    }

    /** False while the hub has only its file to go by. */
    public boolean hasFleet() {
        return !active.get().isDraft();
    }

    /** Lets the topology remove that hub although it may have the only copy of some final answers. */
    public void declareLost(String hub) {
        removal.declareLost(hub);
    }

    /** Whether the topology leaves out the other hub, and this one is still finding out if it may be removed. */
    public boolean isCheckingRemoval() {
        return !isRequestSettled
                && removal.hasBegun()
                && hubToRemove()
                        .filter(other -> removal.whyWait(other).isEmpty())
                        .isPresent();
    }

    public boolean isRequestSettled() {
        return isRequestSettled;
    }

    /** Sentences for an operator, on everything that keeps the file and the fleet apart. */
    public List<String> warnings(Now now) {
        List<String> differences =
                TopologyFileEdits.differences(file, active.get(), links.sites().latestTime(now));
        return differences.isEmpty()
                ? List.of()
                : List.of(
                        "the cluster does not go by this hub's topology file, since %s. In version %d of the fleet, %s%s"
                                .formatted(
                                        whyFileDiffers(now),
                                        active.get().version(),
                                        String.join("; ", differences),
                                        isRequestSettled && refusal.isEmpty() ? HOW_TO_ASK : ""));
    }

    private String whyFileDiffers(Now now) {
        if (refusal.isPresent()) {
            return "its edit was refused: " + refusal.get();
        } else if (!isRequestSettled && hubToRemove().flatMap(removal::whyWait).orElse(null) instanceof String reason) {
            return reason;
        } else if (!isRequestSettled && !sitesBlockingEdit(now).isEmpty()) {
            return "its edit waits for the sites " + sitesBlockingEdit(now)
                    + ", which may have a change of the fleet that this hub has missed. Bring them back, or write them off";
        } else if (!isRequestSettled) {
            return changes.whyEditWaits()
                    .map("its edit waits: "::concat)
                    .orElse("its edit waits for the other hub or the sites");
        }
        return outdated.isEmpty()
                ? "only an edit asks for a change"
                : "it is outdated: the cluster has already replaced its value for " + String.join(" and ", outdated)
                        + ". If the edit is meant, give a value that the cluster has not had";
    }

    public void logWarnings(Now now) {
        warnings(now).forEach(warning -> LOG.warn("Note that {}", warning));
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

    public CompletableFuture<ChangeOutcome> confirmFormat(int format, Now now) {
        return changes.askByCommand((fleet, _, _) -> fleet.withFormat(format), now);
    }

    public CompletableFuture<ChangeOutcome> writeOff(String site, long from, Now now) {
        FleetChangeQueue.Edit edit = (fleet, agreedBy, time) -> {
            Fleet edited = fleet.with(writtenOff(siteOf(fleet, site), from, agreedBy));
            if (!edited.equals(fleet) && (changes.sitesLackedBy(edited, time).isPresent() || isRemovalWaiting(time))) {
                pendingWriteOffs.add(site, from, now);
            }
            return withNeededWriteOffs(edited, agreedBy, time);
        };
        return changes.askByCommand(edit, now).thenApply(outcome -> pendingWriteOffs.explain(site, now, outcome));
    }

    /** Whether the topology removes the other hub, and too few sites are in reach to decide on that alone. */
    private boolean isRemovalWaiting(Now now) {
        return !isRequestSettled
                && hubToRemove().isPresent()
                && changes.sitesLackedBy(active.get(), now).isPresent();
    }

    /** If too few sites are in reach to decide on that version, it also writes off the absent ones for which that was asked. */
    private Fleet withNeededWriteOffs(Fleet edited, long agreedBy, Now now) {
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

    /** Lets the site go on with the history of its log that this hub now refuses. Without one, it changes nothing. */
    public CompletableFuture<ChangeOutcome> acceptLoss(String site, Now now) {
        if (active.get().site(site).filter(this::couldHideNewLoss).isPresent()) {
            return CompletableFuture.completedFuture(new ChangeOutcome.Refused("this hub does not hear " + site
                    + ", so it cannot tell whether there is a new loss. Start the site's nodes, and ask a hub whose"
                    + " status calls it REFUSED"));
        }
        return changes.askByCommand(
                (fleet, agreedBy, _) -> {
                    FleetSite present = siteOf(fleet, site);
                    return links.sites()
                            .get(site)
                            .fork()
                            .map(fork -> fleet.with(present.with(fork.asLoss(agreedBy))))
                            .orElse(fleet);
                },
                now);
    }

    /** A repeated request finds its loss accepted. An earlier loss must not pass for that while the site has yet to report. */
    private boolean couldHideNewLoss(FleetSite site) {
        return !site.losses().isEmpty()
                && links.sites().get(site.name()).fork().isEmpty()
                && !links.catalogs().hasCatalogOf(site.name());
    }

    /**
     * @param isPatient whether the hub has only just started, so that nodes which are silent may yet speak
     * @throws TopologyRefusedException if the file's request is refused before the hub has begun to serve
     */
    public void poll(boolean isPatient, boolean hasServed, Now now) {
        if (active.get().isDraft()) {
            foundIfNew(isPatient, now);
        } else if (active.hasSelf()) {
            if (!isRequestSettled
                    && !isRequestAsked
                    && isFleetConfirmed(isPatient, now)
                    && sitesBlockingEdit(now).isEmpty()) {
                askForRequest(isPatient, now);
            } else if (isRequestSettled && !isHistoryNoted && isFleetConfirmed(isPatient, now)) {
                settleRequest();
            }
            acceptDeclaredLosses(now);
        }

        if (refusal.isPresent() && !isRequestSettled) {
            if (!hasServed) {
                throw new TopologyRefusedException(refusal.get());
            }
            LOG.error("The edit of the topology is refused, and changes nothing: {}", refusal.get());
            settleRequest();
        }
    }

    /** The cluster is new if the nodes that were heard have no fleet. The other hub alone may have lost its disk too. */
    private void foundIfNew(boolean isPatient, Now now) {
        boolean hasHeardPeer = file.hubs().size() == 1 || links.hasPeersCatalog();
        if (hasHeardSites(isPatient, now)
                && links.catalogs().hasAnySitesCatalog()
                && links.catalogs().entryCheck().doubts().isEmpty()
                && (hasHeardPeer || !(isPatient || links.peer().isUp()))) {
            active.adopt(file.founded(links.sites().latestTime(now)), now);
        }
    }

    /** This hub's disk may be old, so its file is judged only against a fleet that others have confirmed. */
    private boolean isFleetConfirmed(boolean isPatient, Now now) {
        // Without the other hub, only a site's seal can show that this hub's clock is behind.
        boolean knowsTime = !isPatient || links.sites().sealedTime(now) != Long.MIN_VALUE;
        return links.hasPeersCatalog() || (hasHeardSites(isPatient, now) && knowsTime);
    }

    /**
     * The sites that may have a newer fleet, in which the file's edit is made already. A hub's removal does not wait for those that
     * are to be written off, since it is decided together with that.
     */
    private List<String> sitesBlockingEdit(Now now) {
        if (TopologyFileEdits.differences(file, active.get(), links.sites().latestTime(now))
                .isEmpty()) {
            return List.of(); // It changes nothing, and must be noted so that the next file counts as an edit.
        }
        List<String> awaited = check.sitesAwaitedUnder(active.get(), now);
        Set<String> givenUp =
                hubToRemove().isPresent() ? pendingWriteOffs.of(awaited, now).keySet() : Set.of();
        return awaited.stream().filter(site -> !givenUp.contains(site)).toList();
    }

    private Optional<String> hubToRemove() {
        Fleet fleet = active.get();
        return fleet.otherHub(self).filter(other -> file.hub(other).isEmpty() && request.changesHubs(fleet));
    }

    private void askForRequest(boolean isPatient, Now now) {
        if (hubToRemove().orElse(null) instanceof String other) {
            refusal = removal.objectionTo(other, now);
            if (refusal.isEmpty()
                    && removal.hasListened(isPatient, now)
                    && removal.whyWait(other).isEmpty()) {
                askToRemove(other, now);
            }
            return;
        }
        isRequestAsked = true;
        var _ = changes.askByFile((present, agreedBy, _) -> request.applyTo(present, agreedBy), now)
                .thenAccept(outcome -> {
                    if (outcome instanceof ChangeOutcome.Refused(String reason)) {
                        refusal = Optional.of(reason);
                    } else {
                        outdated = request.outdatedIn(active.get());
                        settleRequest();
                    }
                });
    }

    /** The other hub may show itself while the removal waits for the sites. */
    private void askToRemove(String other, Now now) {
        LOG.warn("Removing the hub {}, as the topology asks", other);
        List<Fleet.Hub> remaining = active.get().hub(self).stream().toList();
        isRequestAsked = true;
        FleetChangeQueue.Edit edit = (fleet, agreedBy, time) -> {
            if (fleet.hub(other).isPresent()
                    && removal.objectionTo(other, time).orElse(null) instanceof String reason) {
                throw new TopologyRefusedException(reason);
            }
            return withNeededWriteOffs(fleet.withHubs(remaining), agreedBy, time);
        };
        var _ = changes.askByFile(edit, now).thenAccept(outcome -> {
            if (outcome instanceof ChangeOutcome.Refused(String reason)) {
                refusal = Optional.of(reason);
            } else {
                // What is left of the request is to add the hub that replaces it, if there is one.
                request = new TopologyFileEdits(request.last().withHubs(remaining), file);
                isRequestAsked = false;
            }
        });
    }

    /** Notes that the hub has run with its file, so that the next start does not ask for the same edits again. */
    private void settleRequest() {
        isRequestSettled = true;
        isHistoryNoted = true;
        ActiveFleet.write(store, LAST_FILE_KEY, file.withHistory(active.get().history()));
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

    private boolean hasHeardSites(boolean isPatient, Now now) {
        List<SiteReceiver> inService = links.sites().inService(now);
        return inService.stream()
                        .allMatch(receiver ->
                                links.catalogs().hasCatalogOf(receiver.site().name()))
                || (!isPatient && links.catalogs().hasAnySitesCatalog());
    }

    private static FleetSite siteOf(Fleet fleet, String name) {
        return fleet.site(name)
                .orElseThrow(() -> new TopologyRefusedException("the cluster has no site named " + name));
    }
}
