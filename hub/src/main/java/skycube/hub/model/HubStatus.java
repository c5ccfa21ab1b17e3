package skycube.hub.model;

import java.util.List;
import java.util.Optional;

/**
 * The state of a hub, as the status API shows it.
 *
 * @param waitingFor why the hub does not serve yet; empty if it does
 * @param warnings what keeps the topology file and the fleet apart
 * @param unprovedCatalogs a sentence for each site that has catalog entries which this hub lacks and cannot check
 * @param isCopyingFinals whether the other hub may have the only copy of some final answers
 * @param knowsFleet false while the hub may have missed a change of the fleet, and so makes no final
 * @param whyFinalsWait present while too few sites vote, so that windows do not become final
 */
public record HubStatus(
        Optional<String> waitingFor,
        long fleetVersion,
        List<String> warnings,
        List<String> unprovedCatalogs,
        boolean isCopyingFinals,
        boolean knowsFleet,
        Optional<String> whyFinalsWait,
        Optional<String> peer,
        boolean peerReachable,
        int queries,
        int views,
        List<SiteStatus> sites) {}
