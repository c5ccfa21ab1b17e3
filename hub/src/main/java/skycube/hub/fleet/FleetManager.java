package skycube.hub.fleet;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.wire.Fleet;
import skycube.wire.TopologyRefusedException;

/** Founds a new cluster's fleet, and turns an edited topology file into changes of it. {@link FleetCommands} has the other changes. */
public final class FleetManager {
    private static final Logger LOG = LoggerFactory.getLogger(FleetManager.class);
    private static final byte[] LAST_FILE_KEY = StoreTable.LAST_TOPOLOGY.prefix();

    private final String self;
    private final Fleet file;
    private final Store store;
    private final ActiveFleet active;
    private final LinkComponents links;

    private final FleetChangeQueue changes;
    private final RemovalCheck removal;
    private final MissedChangeCheck check;
    private final FleetCommands commands;
    private final SiteDrainer drainer;
    private TopologyFileEdits edits;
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
        commands = new FleetCommands(active, links, voting, this::isRemovalWaiting);
        drainer = new SiteDrainer(active, links, answers, changes);
        // An emptied folder has no earlier file to compare with, so its file asks for nothing.
        Optional<Fleet> last = active.get().isDraft() ? Optional.empty() : ActiveFleet.read(store, LAST_FILE_KEY);
        edits = new TopologyFileEdits(last.orElse(file), file);
        if (edits.last().withHistory(file.history()).equals(file)) {
            isRequestSettled = true;
            ActiveFleet.write(store, LAST_FILE_KEY, edits.last());
        }
    }

    public FleetCommands commands() {
        return commands;
    }

    /** See {@link SiteDrainer#drain}. */
    public CompletableFuture<ChangeOutcome> drain(String site, long millis, Now now) {
        return drainer.drain(site, millis, now);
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
                                        isRequestSettled && refusal.isEmpty() ? howToAsk() : ""));
    }

    private String howToAsk() {
        return edits.keepsLessByOldValue(active.get())
                ? ". An old value never shortens `retention.finals` or a site's service: for that, give one that the cluster has not had"
                : ". If you do want the file's values, restart this hub once with the fleet's, and then with the file's";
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
                        + ". If the edit is meant, give a value that the cluster has not had. To go back to a region,"
                        + " change nothing else in that step";
    }

    public void logWarnings(Now now) {
        warnings(now).forEach(warning -> LOG.warn("Note that {}", warning));
    }

    /** Whether the topology removes the other hub, and too few sites are in reach to decide on that alone. */
    private boolean isRemovalWaiting(Now now) {
        return !isRequestSettled
                && hubToRemove().isPresent()
                && changes.sitesLackedBy(active.get(), now).isPresent();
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
            commands.poll(now);
        }

        drainer.poll(now);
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
        if (edits.changesNothingIn(active.get())) {
            return List.of(); // It changes nothing, and must be noted so that the next file counts as an edit.
        }
        List<String> awaited = check.sitesAwaitedUnder(active.get(), now);
        Set<String> givenUp = hubToRemove().isPresent() ? commands.awaitingWriteOff(awaited, now) : Set.of();
        return awaited.stream()
                .filter(site -> !givenUp.contains(site) && !changes.isGivenUp(site))
                .toList();
    }

    private Optional<String> hubToRemove() {
        Fleet fleet = active.get();
        return fleet.otherHub(self).filter(other -> file.hub(other).isEmpty() && edits.changesHubs(fleet));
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
        var _ = changes.askByFile((present, agreedBy, _) -> edits.applyTo(present, agreedBy), now)
                .thenAccept(outcome -> {
                    if (outcome instanceof ChangeOutcome.Refused(String reason)) {
                        refusal = Optional.of(reason);
                    } else {
                        outdated = edits.outdatedIn(active.get());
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
            return commands.withNeededWriteOffs(fleet.withHubs(remaining), agreedBy, time);
        };
        var _ = changes.askByFile(edit, now).thenAccept(outcome -> {
            if (outcome instanceof ChangeOutcome.Refused(String reason)) {
                refusal = Optional.of(reason);
            } else {
                // What is left of the request is to add the hub that replaces it, if there is one.
                edits = new TopologyFileEdits(edits.last().withHubs(remaining), file);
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

    private boolean hasHeardSites(boolean isPatient, Now now) {
        List<SiteReceiver> inService = links.sites().inService(now);
        return inService.stream()
                        .allMatch(receiver ->
                                links.catalogs().hasCatalogOf(receiver.site().name()))
                || (!isPatient && links.catalogs().hasAnySitesCatalog());
    }
}
