package skycube.lab.sim.year;

import java.io.IOException;
import java.util.stream.Stream;
import skycube.cube.SiteLocation;
import skycube.hub.fleet.ChangeOutcome;
import skycube.lab.sim.world.FileBackedSite;
import skycube.lab.sim.world.SimulatedHub;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.site.RetentionHorizon;
import skycube.wire.ClusterLayout;

/**
 * What an operator does each month. A site joins, and later leaves: it is retired in one month, and lost and written off
 * in the next. The hub west and the site s1 each get an empty disk.
 */
final class MonthlyFleetChanges {
    private final Cluster cluster;
    private final Traffic traffic;
    private final int roundsPerMonth;

    MonthlyFleetChanges(Cluster cluster, Traffic traffic, int roundsPerMonth) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.roundsPerMonth = roundsPerMonth;
    }

    /** Call it when all windows that have ended are final. */
    void afterRound(int round) throws IOException {
        int month = round / roundsPerMonth;
        int ofMonth = round % roundsPerMonth;
        int middle = roundsPerMonth / 2;
        boolean isLost = month % 2 == 1;
        if (ofMonth == 0) {
            addSite("n" + month);
        } else if (ofMonth == 1) {
            cluster.sites().get(1).replaceDisk();
        } else if (ofMonth == 2) {
            restartWest(() -> cluster.west().replaceDisk(new SimulatedHubStore()));
        } else if (ofMonth == middle - 1 && !isLost) {
            retire(newestSite().entry());
        } else if (ofMonth == middle + 2 && !isLost) {
            stopRetired(newestSite());
        } else if (ofMonth == middle && isLost) {
            loseAndWriteOff(newestSite());
        }
    }

    /** Whether the site's producers send it records now. */
    boolean isInService(FileBackedSite site) {
        return cluster.serving(cluster.east())
                .fleet()
                .site(site.entry().name())
                .orElseThrow()
                .isInServiceAt(cluster.wall());
    }

    private void addSite(String name) throws IOException {
        editTopology(new ClusterLayout.Site(new SiteLocation(name, "r0"), "east", nextHour(), Long.MAX_VALUE));
        cluster.startSite(cluster.west().file(), name);
    }

    private void retire(ClusterLayout.Site site) {
        editTopology(new ClusterLayout.Site(site.place(), site.home(), site.since(), nextHour()));
    }

    private void stopRetired(FileBackedSite site) throws IOException {
        String name = site.entry().name();
        SimulatedHub hub = cluster.west();
        cluster.runUntil(
                name + " to be retired",
                () -> cluster.serving(hub).status(hub.machine().now()).sites().stream()
                        .anyMatch(status -> status.site().equals(name) && status.isRetired()));
        cluster.removeSite(site);
    }

    private void loseAndWriteOff(FileBackedSite site) throws IOException {
        String name = site.entry().name();
        long from = nextHour() - RetentionHorizon.HOUR_MILLIS;
        cluster.removeSite(site);
        SimulatedHub hub = cluster.east();
        var outcome = cluster.await(
                "a write-off",
                cluster.serving(hub).writeOff(name, from, hub.machine().now()));
        if (!(outcome instanceof ChangeOutcome.Made)) {
            throw new CheckFailedException("the write-off of " + name + " is " + outcome);
        }
        traffic.onWrittenOff(name, from);
    }

    private void editTopology(ClusterLayout.Site site) {
        ClusterLayout file = cluster.west().file();
        Stream<ClusterLayout.Site> others =
                file.sites().stream().filter(other -> !other.name().equals(site.name()));
        var edited = new ClusterLayout(
                file.schema(),
                file.hubs(),
                Stream.concat(others, Stream.of(site)).toList());
        restartWest(() -> cluster.west().setFile(edited));
        cluster.runUntil(
                "the hubs to agree on " + site,
                () -> cluster.hubs().stream()
                        .allMatch(hub -> cluster.serving(hub)
                                .fleet()
                                .site(site.name())
                                .filter(member -> member.until() == site.until())
                                .isPresent()));
    }

    private void restartWest(Runnable meanwhile) {
        cluster.west().kill();
        meanwhile.run();
        cluster.west().start();
        cluster.serving(cluster.west());
    }

    private FileBackedSite newestSite() {
        return cluster.sites().getLast();
    }

    private long nextHour() {
        return (cluster.wall() / RetentionHorizon.HOUR_MILLIS + 1) * RetentionHorizon.HOUR_MILLIS;
    }
}
