package skycube.hub.model;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import skycube.cube.Span;
import skycube.wire.Fleet;
import skycube.wire.FleetSite;

/**
 * The sites and the hub that an operator gave up when the cluster was refounded. They lack the cluster's present secrets, so they
 * can never vote or claim in it again. The other voters can therefore write them off without a quorum, if all of them take part.
 *
 * @param givenUpFrom by the name of a site or hub, the time from which windows do without it
 */
public record Refounding(SortedMap<String, Long> givenUpFrom) {
    /** For a cluster that was never refounded. */
    public static final Refounding NONE = new Refounding(new TreeMap<>());

    public Refounding {
        givenUpFrom = Collections.unmodifiableSortedMap(new TreeMap<>(givenUpFrom));
    }

    public Set<String> names() {
        return givenUpFrom.keySet();
    }

    /** Whether that fleet still has a site or hub that was given up. */
    public boolean isPendingIn(Fleet fleet) {
        return !applyTo(fleet, 0).equals(fleet);
    }

    /** That fleet, with the sites written off and the hub removed. */
    public Fleet applyTo(Fleet fleet, long agreedBy) {
        Fleet next = fleet;
        for (Map.Entry<String, Long> lost : givenUpFrom.entrySet()) {
            if (fleet.site(lost.getKey()).orElse(null) instanceof FleetSite site) {
                FleetSite writtenOff = site.with(new FleetSite.WriteOff(Span.sliceOf(lost.getValue()), agreedBy));
                next = writtenOff.equals(site) ? next : next.with(writtenOff);
            }
        }
        List<Fleet.Hub> hubs = fleet.hubs().stream()
                .filter(hub -> !givenUpFrom.containsKey(hub.name()))
                .toList();
        return hubs.equals(fleet.hubs()) ? next : next.withHubs(hubs);
    }
}
