package skycube.hub.fleet;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Now;
import skycube.hub.answers.FleetCertainty;
import skycube.hub.links.Announcement;
import skycube.hub.links.Links;
import skycube.hub.model.Store;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;
import skycube.wire.Message.FleetSource;

/**
 * Decides whether this hub can have missed a change of the fleet. A change is stored at both hubs and at one site, which may
 * be any. So a hub on a disk that may be old must hear the other hub, or every site in service. Two hubs whose disks may
 * both be old prove nothing to each other. The sites that only its topology file has count too, or a thief could hand it a genuine
 * old fleet in which no other site is left to contradict.
 *
 * <pre>
 * 'U'     no value: the disk may be old, and its fleet is not yet proved
 * </pre>
 */
final class FleetProof {
    private static final byte[] KEY = {'U'};

    private final Store store;
    private final Announcement<FleetSource> announcement;
    private final Links links;
    private final Fleet file;
    private final Set<String> sitesHeard = new HashSet<>();
    private boolean isKnown;
    private boolean isSecondHand;

    private @Nullable FleetSource heard;

    FleetProof(Store store, Links links, Fleet file, Fleet stored) {
        this.store = store;
        announcement = new Announcement<>(links.peer());
        this.links = links;
        this.file = file;
        isKnown = store.isKnownCurrent() && !stored.isDraft();
        isSecondHand = store.get(KEY) != null;
        if (!isKnown && !stored.isDraft()) {
            onDiskInDoubt();
        }
    }

    FleetCertainty certainty() {
        return !isKnown ? FleetCertainty.UNKNOWN : isSecondHand ? FleetCertainty.SHARED : FleetCertainty.PROVED;
    }

    /** Call it before the hub takes another node's fleet. No later write outlasts a crash without this note. */
    void onDiskInDoubt() {
        isSecondHand = true;
        store.write(List.of(new Store.Put(KEY, new byte[0])));
    }

    void onPeersWord(FleetSource word) {
        heard = word;
    }

    /** Call it when the catalogs that have arrived have been learnt, since they may add a site. */
    void poll(Fleet fleet, Now now) {
        if (certainty() != FleetCertainty.PROVED) {
            boolean hasHeardSites = hasHeardEverySite(fleet, now);
            isKnown |= hasHeardSites || links.hasPeersCatalog();
            if (isSecondHand && (hasHeardSites || new FleetSource(fleet.version(), false).equals(heard))) {
                isSecondHand = false;
                store.write(List.of(new Store.Delete(KEY)));
            }
        }
        announcement.keepTold(new FleetSource(fleet.version(), isSecondHand), now);
    }

    /** The sites that would still have to be heard if that fleet were in force. None once the present one is proved. */
    List<String> sitesAwaitedUnder(Fleet fleet, Now now) {
        return certainty() == FleetCertainty.PROVED
                ? List.of()
                : sitesInService(fleet, now)
                        .filter(site -> !sitesHeard.contains(site))
                        .toList();
    }

    /** With no site in service, it takes the catalog of any other node, if there is another hub. */
    private boolean hasHeardEverySite(Fleet fleet, Now now) {
        Stream.concat(links.sites().active().stream().map(line -> line.site().name()), sitesInService(fleet, now))
                .filter(links.catalogs()::hasCatalogOf)
                .forEach(sitesHeard::add);
        return sitesAwaitedUnder(fleet, now).isEmpty()
                && (!sitesHeard.isEmpty()
                        || links.hasPeersCatalog()
                        || links.peer().name().isEmpty());
    }

    private Stream<String> sitesInService(Fleet fleet, Now now) {
        long time = links.sites().latestTime(now);
        Stream<FleetSite> onlyInFile =
                file.sites().stream().filter(site -> fleet.site(site.name()).isEmpty());
        return Stream.concat(fleet.sites().stream(), onlyInFile)
                .filter(site -> site.isInServiceAt(time))
                .map(FleetSite::name);
    }
}
