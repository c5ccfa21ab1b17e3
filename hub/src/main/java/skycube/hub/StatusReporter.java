package skycube.hub;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import skycube.cube.Now;
import skycube.hub.answers.AnswerComponents;
import skycube.hub.answers.SiteObligations;
import skycube.hub.catalog.HubCatalogStore;
import skycube.hub.fleet.ActiveFleet;
import skycube.hub.fleet.FleetManager;
import skycube.hub.fleet.FleetVoting;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.HubStatus;
import skycube.hub.model.SiteStatus;
import skycube.wire.FleetSite;

/** Gathers a hub's status from its parts, with work that grows with sites plus queries.  */
record StatusReporter(
        HubDependencies parts,
        HubCatalogStore catalogStore,
        LinkComponents links,
        AnswerComponents answers,
        ActiveFleet active,
        FleetVoting voting,
        FleetManager fleetManager) {
    HubStatus report(Optional<String> waitingFor, Now now) {
        long time = links.sites().latestTime(now);
        Function<FleetSite, SiteObligations> needs = answers.surveySites(now);
        List<SiteStatus> sites = links.sites().all().stream()
                .map(receiver -> statusOf(receiver, needs.apply(receiver.site()), waitingFor.isEmpty(), time, now))
                .filter(site -> !site.isRetired()
                        || site.finalsInDoubt().isPresent()
                        || site.member().since() > time
                        || parts.layout().site(site.site()).isPresent())
                .toList();
        return new HubStatus(
                waitingFor,
                active.get().version(),
                fleetManager.warnings(now),
                links.catalogs().entryCheck().doubts(),
                answers.isCopyingFinals(),
                voting.isSure(),
                voting.whyFinalsWait(now),
                links.peer().name(),
                links.peer().isUp(),
                catalogStore.byName().size(),
                answers.plans().views(),
                sites);
    }

    private SiteStatus statusOf(SiteReceiver receiver, SiteObligations need, boolean isServing, long time, Now now) {
        boolean isRetired = isServing && need.isRetired();
        return receiver.status(
                parts.name(),
                links.peer().name().orElse(""),
                need.debt(),
                isRetired,
                receiver.divergenceUpTo(time)
                        .filter(span -> span.end() > time - active.get().finalsMillis()),
                links.membership().finalsHeldAfter(receiver.site().name()),
                need.keeping(),
                links.clocks().wrongByMillis(receiver.site().name()),
                now);
    }
}
