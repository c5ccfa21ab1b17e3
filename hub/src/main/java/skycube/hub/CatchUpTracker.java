package skycube.hub;

import java.util.Optional;
import skycube.cube.Now;
import skycube.hub.fleet.FleetManager;
import skycube.hub.fleet.FleetVoting;
import skycube.hub.links.LinkComponents;
import skycube.hub.links.SiteReceiver;
import skycube.hub.model.CatalogSigner;

/**
 * Decides when a hub may serve after a start or a pause. A disk may be old without showing it, so every start waits for the
 * others' catalogs and for fresh frames of the sites. Only a hub that knows its disk to be current may serve without having
 * heard anyone.
 */
final class CatchUpTracker {
    /** How long the hub waits for the other hub and all sites, before it goes on with those that it has heard. */
    private static final long PATIENCE_MILLIS = 8_000;

    /** A site that is connected may be unable to store anything, and must not keep the hub from serving for good. */
    private static final long CONFIRMATION_MILLIS = 2 * PATIENCE_MILLIS;

    /** The largest catalog crosses the thinnest link well within this time. A site that takes longer may never finish. */
    private static final long CATALOG_MILLIS = 300_000;

    /** A thousand sites take about this long to begin their new chains in turn. */
    private static final long RENEWALS_MILLIS = 120_000;

    /** A longer gap between two turns counts as only this much waiting. */
    private static final long LONG_TURN_MILLIS = 500;

    private static final String ANYONE = "the other hub or any site, none of which it has heard since it started, so it"
            + " cannot tell what its folder lacks. Start them, or mend the links. They do not link with a hub that was removed";

    private static final String ANY_SITE =
            "any site. The cluster has had other secrets, so it is not new, but neither hub"
                    + " has its queries. Start a site's nodes with the present secrets";

    private final LinkComponents links;
    private final FleetManager fleetManager;
    private final FleetVoting voting;
    private final CatalogSigner signer;
    /** Whether the folder was current at the start, or another node has since sent its catalog. */
    private boolean hasCatalog;
    /** When it first had a catalog to go by, moved forward by the time that the hub has not run since. */
    private long startedAt;

    CatchUpTracker(
            LinkComponents links,
            FleetManager fleetManager,
            FleetVoting voting,
            CatalogSigner signer,
            boolean isStoreCurrent,
            Now start) {
        this.links = links;
        this.fleetManager = fleetManager;
        this.voting = voting;
        this.signer = signer;
        hasCatalog = isStoreCurrent;
        startedAt = start.elapsed();
    }

    /** @param gapMillis the time since the hub's last turn */
    void onTurn(long gapMillis, Now now) {
        // The hub hears nobody in a long gap, as before its first turn on a busy machine. So the gap does not count as
        // waiting.
        startedAt = hasCatalog
                ? Math.min(now.elapsed(), startedAt + Math.max(0, gapMillis - LONG_TURN_MILLIS))
                : now.elapsed();
        hasCatalog =
                hasCatalog || links.hasPeersCatalog() || links.catalogs().hasAnySitesCatalog() || hasNobodyToHear(now);
    }

    /** The hub had been serving, and must now wait as it does after a start. */
    void onResumed(Now now) {
        startedAt = now.elapsed();
    }

    /** Whether the hub has only just started, so that nodes which are silent may yet speak. */
    boolean isPatient(Now now) {
        return now.since(startedAt) < PATIENCE_MILLIS;
    }

    /** Empty once the hub may serve. */
    Optional<String> waitingFor(Now now) {
        if (!hasCatalog) {
            return Optional.of(ANYONE);
        }
        if (!fleetManager.hasFleet()
                && signer.followsEarlierSecrets()
                && !links.sites().inService(now).isEmpty()) {
            return Optional.of(ANY_SITE);
        }
        boolean patient = isPatient(now);
        if (links.peer().name().isPresent()
                && !links.hasPeersCatalog()
                && (patient || links.peer().isUp())) {
            return Optional.of("the other hub's catalog");
        }
        // The other hub's disk may be old too, and a large catalog takes longer to cross than the hub is patient.
        if (!links.catalogs().hasAnySitesCatalog()
                && links.catalogs().isSitesCatalogArriving(now)
                && now.since(startedAt) < CATALOG_MILLIS) {
            return Optional.of("the rest of a site's catalog");
        }
        boolean awaitsChange = now.since(startedAt) < CONFIRMATION_MILLIS;
        if ((patient && !fleetManager.isRequestSettled()) || (awaitsChange && fleetManager.isCheckingRemoval())) {
            return Optional.of("agreement on the edit of its topology");
        }
        if (awaitsChange && voting.isDeciding(now)) {
            return Optional.of("the sites' vote on a change of the fleet");
        }
        return links.sites().inService(now).stream()
                .filter(receiver -> (patient || isBeingRenewed(receiver, now)) && !hasCaughtUpWith(receiver, now))
                .findFirst()
                .map(receiver -> "news of the site " + receiver.site().name());
    }

    private boolean hasCaughtUpWith(SiteReceiver receiver, Now now) {
        return receiver.isSpeaking(now)
                && receiver.recency().hasFreshNews()
                && (links.hasPeersCatalog()
                        || links.catalogs().hasCatalogOf(receiver.site().name()));
    }

    /** Present while the hub would serve without the queries or the fleet that a site has, only for want of their proofs. */
    Optional<String> whyCatalogIsUnproved() {
        return links.catalogs().entryCheck().doubts().stream()
                .findFirst()
                .filter(_ -> !fleetManager.hasFleet()
                        || (!voting.isSure() && !links.catalogs().hasAnySitesCatalog()))
                .map("a catalog that it can believe, since "::concat);
    }

    private boolean isBeingRenewed(SiteReceiver site, Now now) {
        return now.since(startedAt) < RENEWALS_MILLIS
                && links.intake().renewals().contains(site);
    }

    private boolean hasNobodyToHear(Now now) {
        return links.peer().name().isEmpty() && links.sites().inService(now).isEmpty();
    }
}
