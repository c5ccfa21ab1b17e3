package skycube.hub.fleet;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.Answers;
import skycube.hub.answers.FleetCertainty;
import skycube.hub.ledger.KnownLog;
import skycube.hub.links.Links;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.Store;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.Message;
import skycube.wire.TopologyRefusedException;

/** Founds a new cluster's fleet, and turns an edited topology file and an operator's commands into changes of it. */
public final class FleetKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(FleetKeeper.class);
    private static final byte[] LAST_FILE_KEY = {'T'};
    private static final String HOW_TO_ASK =
            ". If you do want the file's values, restart this hub once with the fleet's, and then with the file's";

    /** Each loss changes the fleet and rewrites all boards, so further ones wait, unless an operator accepts them at a hub. */
    private static final int MAX_DECLARED_LOSSES_PER_HOUR = 6;

    private final String self;
    private final Fleet file;
    private final Store store;
    private final ActiveFleet active;
    private final Links links;
    private final FleetAgreement agreement;
    private final SiteCopies copies;
    private final UnconfirmedChange unconfirmed;
    private final FleetChanges changes;
    private final RemovalCheck removal;
    private final FleetProof proof;
    private final Answers answers;
    private final PendingWriteOffs pendingWriteOffs = new PendingWriteOffs();
    private final Set<String> acceptingLoss = new HashSet<>();
    private TopologyRequest request;
    private List<String> outdated = List.of();
    private boolean isHistoryNoted;
    private boolean isRequestSettled;
    private boolean isRequestAsked;
    private boolean isPostponing;
    private Optional<String> refusal = Optional.empty();

    /** @param file the topology file, as a draft */
    public FleetKeeper(String self, Fleet file, Store store, ActiveFleet active, Links links, Answers answers) {
        this.self = self;
        this.file = file;
        this.store = store;
        this.active = active;
        this.links = links;
        copies = new SiteCopies(store, active, links);
        unconfirmed = new UnconfirmedChange(store, active, links, copies, answers);
        agreement = new FleetAgreement(self, store, active, links, answers, unconfirmed);
        this.answers = answers;
        removal = new RemovalCheck(links, answers);
        proof = new FleetProof(store, links, file, active.get());
        changes = new FleetChanges(active, links, agreement, copies, unconfirmed, proof);
        // An emptied folder has no earlier file to compare with, so its file asks for nothing.
        Optional<Fleet> last = active.get().isDraft() ? Optional.empty() : ActiveFleet.read(store, LAST_FILE_KEY);
        request = new TopologyRequest(last.orElse(file), file);
        if (request.last().withHistory(file.history()).equals(file)) {
            isRequestSettled = true;
            ActiveFleet.write(store, LAST_FILE_KEY, request.last());
        }
    }

    /** False while the hub has only its file to go by. */
    public boolean hasFleet() {
        return !active.get().isDraft();
    }

    public FleetCertainty certainty() {
        return proof.certainty();
    }

    /**
     * Goes by a version that another node has sent, if it is newer. Every change needs this hub's word, so unless it is the
     * outcome of its own proposal, the disk is empty or old, or the hub was no member.
     */
    public void learn(Fleet fleet, Now now) {
        if (!fleet.supersedes(active.get())) {
            return;
        }
        if (agreement.mayHaveLedTo(fleet)) {
            unconfirmed.adoptAgreed(fleet, now);
        } else {
            proof.onDiskInDoubt();
            answers.onDiskFoundOld(now);
            unconfirmed.adoptMissed(fleet, now);
        }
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

    /** Whether a change is a round trip from being confirmed, by the other hub or by a site within reach. */
    public boolean awaitsConfirmation(Now now) {
        return !active.get().isDraft()
                && (((agreement.isInDoubt() || unconfirmed.awaitsOtherHub())
                                && links.peer().isUp())
                        || !copies.isAtSiteIfPossible(now));
    }

    /** Whether the other hub may have committed a version that this one has not heard of, or a change may yet be put off. */
    public boolean isInDoubt() {
        return agreement.isInDoubt() || unconfirmed.base().isPresent();
    }

    /** A sentence for an operator, while a change of the fleet keeps windows from becoming final. */
    public Optional<String> whyFinalsWait() {
        return unconfirmed.whyFinalsWait();
    }

    /** Sentences for an operator, on everything that keeps the file and the fleet apart. */
    public List<String> warnings(Now now) {
        List<String> differences =
                TopologyRequest.differences(file, active.get(), links.sites().latestTime(now));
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
            List<String> sites = copies.sitesLackingRemoval(now);
            return sites.isEmpty()
                    ? "its edit waits for "
                            + (links.peer().isUp() && copies.areAllSitesAway(now) ? "any site" : "the other hub")
                    : "its edit waits for the sites " + sites
                            + " to learn that a hub was removed. Bring them back, or write them off";
        }
        return outdated.isEmpty()
                ? "only an edit asks for a change"
                : "it is outdated: the cluster has already replaced its value for " + String.join(" and ", outdated)
                        + ". If the edit is meant, give a value that the cluster has not had";
    }

    public void logWarnings(Now now) {
        warnings(now).forEach(warning -> LOG.warn("Note that {}", warning));
    }

    public CompletableFuture<ChangeOutcome> writeOff(String site, long from, Now now) {
        active.get().site(site).ifPresent(_ -> pendingWriteOffs.add(site, from, now));
        return changes.askByCommand(
                (fleet, agreedBy) -> {
                    SortedMap<String, Long> times = pendingWriteOffs.of(proof.sitesAwaitedUnder(fleet, now), now);
                    times.put(site, from);
                    Fleet next = fleet;
                    for (String name : times.keySet()) {
                        var asked = new FleetSite.WriteOff(
                                Span.sliceOf(times.get(name)),
                                agreedBy,
                                links.membership().heardUpTo(name),
                                links.membership().finalsLostUpTo(name, now));
                        next = next.with(writtenOff(siteOf(fleet, name), asked));
                    }
                    return next;
                },
                now);
    }

    private static FleetSite writtenOff(FleetSite site, FleetSite.WriteOff asked) {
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
                (fleet, agreedBy) -> {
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

    public void onMessage(Message.AboutFleet message, Now now) {
        switch (message) {
            case Message.Proposal proposal -> agreement.onProposal(proposal);
            case Message.Rejection rejection -> agreement.onRejection(rejection);
            case Message.SiteCopy copy -> copies.onPeersCopy(copy);
            case Message.Confirmation word -> unconfirmed.onPeersWord(word);
            case Message.FleetSource word -> proof.onPeersWord(word);
            case Message.Removed(Fleet fleet) -> active.adopt(fleet, now);
        }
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
            postponeMissedChange(now);
        }
        proof.poll(active.get(), now);
        copies.poll(now);
        unconfirmed.poll(now);
        changes.poll(now);
        agreement.poll(now);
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
     * are to be written off, since a write-off waits for it.
     */
    private List<String> sitesBlockingEdit(Now now) {
        if (TopologyRequest.differences(file, active.get(), links.sites().latestTime(now))
                .isEmpty()) {
            return List.of(); // It changes nothing, and must be noted so that the next file counts as an edit.
        }
        List<String> awaited = proof.sitesAwaitedUnder(active.get(), now);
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
                remove(other, now);
            }
            return;
        }
        isRequestAsked = true;
        var _ = changes.askByFile((present, agreedBy) -> request.applyTo(present, agreedBy), now)
                .thenAccept(outcome -> {
                    if (outcome instanceof ChangeOutcome.Refused(String reason)) {
                        refusal = Optional.of(reason);
                    } else {
                        outdated = request.outdatedIn(active.get());
                        settleRequest();
                    }
                });
    }

    /** A lost hub cannot agree. The version that it may have committed, unknown to this hub, is skipped. */
    private void remove(String other, Now now) {
        Fleet fleet = active.get();
        LOG.warn("Removing the hub {}, as the topology asks", other);
        List<Fleet.Hub> remaining = fleet.hub(self).stream().toList();
        links.membership().diskLosses().onOtherHubRemoved(links.sites().latestTime(now));
        active.adopt(fleet.withHubs(remaining).succeeding(fleet, fleet.version() + 2), now);
        // What is left of the request is to add the hub that replaces it, if there is one.
        request = new TopologyRequest(request.last().withHubs(remaining), file);
    }

    /** Notes that the hub has run with its file, so that the next start does not ask for the same edits again. */
    private void settleRequest() {
        isRequestSettled = true;
        isHistoryNoted = true;
        ActiveFleet.write(store, LAST_FILE_KEY, file.withHistory(active.get().history()));
    }

    /** An operator who accepted a loss at the site need not accept it again here. */
    private void acceptDeclaredLosses(Now now) {
        for (SiteReceiver line : links.sites().active()) {
            String site = line.site().name();
            if (line.fork().filter(KnownLog.Fork::isDeclared).isPresent()
                    && !hasManyRecentLosses(line.site(), now)
                    && acceptingLoss.add(site)) {
                var _ = acceptLoss(site, now).thenRun(() -> acceptingLoss.remove(site));
            }
        }
    }

    private void postponeMissedChange(Now now) {
        if (isPostponing || !unconfirmed.contradictsOwnFinals()) {
            return;
        }
        LOG.warn(
                "This hub has made final answers without a change of the fleet, and asks that the change begin after them");
        isPostponing = true;
        var _ = changes.askByFile(unconfirmed::postponed, now).thenAccept(outcome -> {
            isPostponing = false;
            if (unconfirmed.contradictsOwnFinals()) {
                LOG.error(
                        "That change stays as it is, so the hubs' finals may differ from its time until now: {}",
                        outcome);
                unconfirmed.onPostponementRefused();
            }
        });
    }

    private boolean hasManyRecentLosses(FleetSite site, Now now) {
        long hourAgo = links.sites().latestTime(now) - Duration.ofHours(1).toMillis();
        return site.losses().stream().filter(loss -> loss.agreedBy() > hourAgo).count() >= MAX_DECLARED_LOSSES_PER_HOUR;
    }

    private boolean hasHeardSites(boolean isPatient, Now now) {
        List<SiteReceiver> inService = links.sites().inService(now);
        return inService.stream()
                        .allMatch(line ->
                                links.catalogs().hasCatalogOf(line.site().name()))
                || (!isPatient && links.catalogs().hasAnySitesCatalog());
    }

    private static FleetSite siteOf(Fleet fleet, String name) {
        return fleet.site(name)
                .orElseThrow(() -> new TopologyRefusedException("the cluster has no site named " + name));
    }
}
