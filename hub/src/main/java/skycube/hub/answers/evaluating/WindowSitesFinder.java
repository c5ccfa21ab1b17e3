package skycube.hub.answers.evaluating;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.hub.answers.policy.HubKnowledge;
import skycube.hub.answers.policy.WindowSites;
import skycube.hub.answers.windows.PaneSnapshot;
import skycube.hub.answers.windows.PendingAnswer;
import skycube.hub.answers.windows.SharedPlan;
import skycube.hub.evidence.BundleSlice;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SyncedWindows;
import skycube.hub.ledger.WindowId;
import skycube.hub.ledger.WindowSnapshot;
import skycube.hub.links.FieldStartTimeStore;
import skycube.hub.links.SiteStanding;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.FleetSite;

/** Finds out which sites a window is about, and what each has delivered. Workers may call it while the hub's thread waits for them. */
public final class WindowSitesFinder {
    /** A site that has restarted gives receipts before its first frame comes, and the 15 s run from those. */
    private static final long FIRST_FRAME_MILLIS = 2_000;

    private final SyncedWindows ledger;
    private final FieldStartTimeStore keptFields;

    public WindowSitesFinder(SyncedWindows ledger, FieldStartTimeStore keptFields) {
        this.ledger = ledger;
        this.keptFields = keptFields;
    }

    WindowSitesFinder over(SyncedWindows other) {
        return new WindowSitesFinder(other, keptFields);
    }

    WindowSnapshot snapshotOf(PendingAnswer pending) {
        WindowId id = pending.windowId();
        return ledger.snapshotOf(id, pending.sharedPlan().reportedViews().shapeOf(id.view()));
    }

    /** Present if the window is answered from a bundle, whose snapshot that is. */
    Optional<BundleSlice> sliceOf(PendingAnswer pending, WindowSnapshot snapshot) {
        SharedPlan plan = pending.sharedPlan();
        return plan.reportedViews()
                .member()
                .filter(_ -> pending.isBundled())
                .map(member -> new BundleSlice(
                        plan.plan().view(), member, snapshot, ledger.snapshotOf(pending.ownWindowId(), plan.shape())));
    }

    /** @param leftOut see {@link CountedLossNotes#sitesToLeaveOut} */
    WindowSites find(PendingAnswer pending, WindowSnapshot snapshot, List<FleetSite> leftOut, HubKnowledge hub) {
        Function<SiteLocation, Optional<SiteContribution>> delivered =
                sliceOf(pending, snapshot).orElse(null) instanceof BundleSlice slice
                        ? slice::contribution
                        : snapshot::contribution;
        return find(pending, snapshot, site -> contributionOf(site, pending, delivered, leftOut), hub);
    }

    /** Where the sites are whose totals count in the window. */
    List<SiteLocation> placesIn(PendingAnswer pending, List<FleetSite> leftOut) {
        return pending.sharedPlan().sitesIn(pending.window()).stream()
                .filter(site -> site.countsIn(pending.window()) && !leftOut.contains(site))
                .map(site -> site.placeAt(pending.window().start()))
                .toList();
    }

    /** As {@link #find}, for a window that is made of those panes. The listener is given each site that is in the answer. */
    WindowSites findInPanes(
            PendingAnswer pending,
            List<PaneSnapshot> panes,
            List<FleetSite> leftOut,
            Consumer<SitePaneCoverage> listener,
            HubKnowledge hub) {
        WindowId last = panes.getLast().id();
        WindowSnapshot snapshot = ledger.snapshotOf(last, pending.sharedPlan().shape());
        return find(
                pending,
                snapshot,
                member -> {
                    SiteLocation place = member.placeAt(pending.window().start());
                    var site = new SitePaneCoverage(member.name(), panes);
                    if (site.isHeard()) {
                        listener.accept(site);
                        return Optional.of(site.contribution(place, hub.now()));
                    }
                    Optional<SiteContribution> atStart = Optional.of(SiteContribution.atStartOfLog(place))
                            .filter(_ -> leftOut.contains(member)
                                    || pending.sharedPlan().startsOver(member.name(), pending.window()));
                    atStart.ifPresent(_ -> listener.accept(new SitePaneCoverage(member.name(), List.of())));
                    return atStart;
                },
                hub);
    }

    private WindowSites find(
            PendingAnswer pending,
            WindowSnapshot snapshot,
            Function<FleetSite, Optional<SiteContribution>> partOf,
            HubKnowledge hub) {
        Span window = pending.window();
        List<FleetSite> sites = pending.sharedPlan().sitesIn(window);
        var windowSites = new WindowSites(hub.fleetVersion(), new ArrayList<>(sites.size()));

        Set<String> inDoubt = sitesInDoubt(pending, hub.fleet());
        // They count as out of reach, so the answer names them as missing and does not wait for them.
        windowSites.unreachable().addAll(inDoubt);
        for (FleetSite site : sites) {
            if (!site.existsIn(window) || inDoubt.contains(site.name())) {
                continue;
            }
            if (!site.countsIn(window)) {
                (site.isDrainedIn(window) ? windowSites.drained() : windowSites.writtenOff()).add(site.name());
                continue;
            }
            Optional<SiteContribution> part = partOf.apply(site);
            part.ifPresentOrElse(
                    windowSites.contributions()::add,
                    () -> windowSites.unheard().add(site.name()));
            AddedFieldStartTimes added = keptFields.of(site.name());
            AddedFieldStartTimes kept =
                    added.isEmpty() ? added : added.only(pending.sharedPlan().fieldNames());
            if (!kept.isEmpty()) {
                windowSites.keptFrom().put(site.name(), kept);
            }
            if (part.isEmpty() || !part.get().isComplete()) {
                noteOpen(hub.sites().get(site.name()), part.orElse(null), window, snapshot, windowSites);
            }
        }
        return windowSites;
    }

    private static Set<String> sitesInDoubt(PendingAnswer pending, HubKnowledge.FleetView fleet) {
        return fleet.alternatives().stream()
                .flatMap(other -> new PendingRegionChange(fleet.present(), other)
                        .sitesIn(pending.window(), pending.sharedPlan().plan()).stream())
                .collect(Collectors.toSet());
    }

    /** A site that starts over after a loss stays in the answer, so that its entry can carry the mark. */
    private static Optional<SiteContribution> contributionOf(
            FleetSite site,
            PendingAnswer pending,
            Function<SiteLocation, Optional<SiteContribution>> delivered,
            List<FleetSite> leftOut) {
        SiteLocation place = site.placeAt(pending.window().start());
        Optional<SiteContribution> part = delivered.apply(place);
        return leftOut.contains(site)
                        || (part.isEmpty() && pending.sharedPlan().startsOver(site.name(), pending.window()))
                ? Optional.of(SiteContribution.atStartOfLog(place))
                : part;
    }

    private void noteOpen(
            SiteStanding standing,
            @Nullable SiteContribution part,
            Span window,
            WindowSnapshot snapshot,
            WindowSites windowSites) {
        String site = standing.name();
        boolean isFollowed =
                part != null && snapshot.isFollowed(site, standing.chain().id());
        windowSites
                .open()
                .add(
                        site,
                        ledger.siteNumbers().of(site),
                        isFollowed,
                        standing.progress().silentProducers());

        if (!standing.isReachable()) {
            windowSites.unreachable().add(site);
        } else if (part != null) {
            windowSites.open().noteOwedSince(part.cutAt(), standing.contact().returnedAt() - FIRST_FRAME_MILLIS);
            // A part that starts over at position 0 bears its own mark, and the backlog of an outage is under no limit
            // of 15 s.
            if (part.through() > 0 && (isFollowed || !standing.isBacklog(window))) {
                windowSites.open().addCut(site, standing.cuts().of(part));
            }
        }
    }
}
