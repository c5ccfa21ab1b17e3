package skycube.hub.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.wire.ClusterLayout;
import skycube.wire.Fleet;
import skycube.wire.FleetFormat;
import skycube.wire.FleetSettings;
import skycube.wire.RegionPeriod;
import skycube.wire.TopologyRefusedException;

class TopologyFileEditsTest {
    private final Fleet nearlyFull = fileWith(0, Fleet.MAX_SITES - 1).founded(0);

    @Test
    void theLastSiteThatAClusterMayHaveIsAddedAndCanBeStored() {
        Fleet full = new TopologyFileEdits(nearlyFull, fileWith(0, Fleet.MAX_SITES)).applyTo(nearlyFull, 0);

        var out = new ByteWriter();
        full.write(out);
        assertThat(full.sites()).hasSize(Fleet.MAX_SITES);
        assertThat(FleetFormat.read(new ByteReader(out.toArray()))).isEqualTo(full);
    }

    @Test
    void oneMoreIsRefusedAlsoIfTheFileHasDroppedOldSites() {
        var edits = new TopologyFileEdits(nearlyFull, fileWith(Fleet.MAX_SITES - 1, Fleet.MAX_SITES + 1));

        assertThatThrownBy(() -> edits.applyTo(nearlyFull, 0))
                .isInstanceOf(TopologyRefusedException.class)
                .hasMessageContaining("2000 sites in its life");
    }

    @Test
    void leavingOutASiteAsksForNothing() {
        assertThat(new TopologyFileEdits(nearlyFull, fileWith(5, 10)).applyTo(nearlyFull, 0))
                .isEqualTo(nearlyFull);
    }

    @Test
    void aHubThatMissedALongerRetentionAndItsReversalAsksForItOnlyAfterAnotherStart() {
        Fleet usual = fileWith(0, 1);
        Fleet longer = usual.withFinalsMillis(90_000);
        Fleet second = longer.founded(0).succeeding(usual.founded(0), 2);
        Fleet third = second.withFinalsMillis(usual.finalsMillis()).succeeding(second, 3);

        assertThat(new TopologyFileEdits(usual, longer).applyTo(third, 0)).isEqualTo(third);
        assertThat(new TopologyFileEdits(usual.withHistory(third.history()), longer)
                        .applyTo(third, 0)
                        .finalsMillis())
                .isEqualTo(90_000);
    }

    @Test
    void anOlderFileNeverShortensTheRetentionOfFinalsButANewValueDoes() {
        Fleet newer = fileWith(0, 1);

        assertOnlyTheEditAsks(newer.withFinalsMillis(30_000), newer, newer.withFinalsMillis(31_000));
    }

    @Test
    void anOlderFileNeverShortensTheServiceOfASiteButANewValueDoes() {
        Fleet newer = fileServing(10_000, 90_000);

        assertOnlyTheEditAsks(fileServing(10_000, 50_000), newer, fileServing(10_000, 55_000));
        assertOnlyTheEditAsks(fileServing(20_000, 90_000), newer, fileServing(25_000, 90_000));
    }

    @Test
    void theLastChangeOfRegionThatAClusterMayHaveCanBeStoredAndOneMoreIsRefused() {
        Fleet fleet = fileIn("region 0").founded(0);
        for (int change = 1; change <= Fleet.MAX_REGION_CHANGES; change++) {
            fleet = new TopologyFileEdits(fileIn("region " + (change - 1)), fileIn("region " + change))
                    .applyTo(fleet, 1);
        }
        Fleet full = fleet;

        var out = new ByteWriter();
        full.write(out);
        assertThat(FleetFormat.read(new ByteReader(out.toArray()))).isEqualTo(full);
        assertThat(RegionPeriod.allOf(full))
                .map(RegionPeriod::digest)
                .doesNotHaveDuplicates()
                .hasSize(Fleet.MAX_REGION_CHANGES + 1);
        assertThatThrownBy(() -> new TopologyFileEdits(fileIn("europe"), fileIn("emea")).applyTo(full, 1))
                .isInstanceOf(TopologyRefusedException.class)
                .hasMessageContaining("256 changes of region");
    }

    @Test
    void aRetirementThatIsPlannedInAnOlderFileDoesNotUndoAChangeOfRegion() {
        Fleet older = fileIn("europe");
        Fleet fleet = new TopologyFileEdits(older, fileIn("america"))
                .applyTo(older.founded(0), 0)
                .succeeding(older.founded(0), 2);
        Fleet edited = fileServing(Long.MIN_VALUE, 90_000);

        assertThatThrownBy(
                        () -> TopologyFileEdits.withSite(fleet, edited.sites().getFirst(), 0))
                .hasMessageContaining("already replaced that value for the region of fra");
        assertThat(FleetSettings.of(new TopologyFileEdits(fileIn("america").withHistory(fleet.history()), edited)
                        .applyTo(fleet, 0)))
                .containsEntry("the region of fra", "america")
                .containsEntry("the until of fra", "90000");
        assertThat(FleetSettings.of(
                        TopologyFileEdits.withSite(fleet, older.sites().getFirst(), 0)))
                .containsEntry("the region of fra", "europe");
    }

    @Test
    void anOlderFileWhoseRetirementHoldsAlreadyUndoesNoChangeOfRegionAtTheSecondHub() {
        Fleet first = fileIn("europe").founded(0);
        Fleet moved = new TopologyFileEdits(first, fileIn("america"))
                .applyTo(first, 0)
                .succeeding(first, 2);
        Fleet edited = fileServing(Long.MIN_VALUE, 90_000);
        var restart = new TopologyFileEdits(fileIn("america").withHistory(moved.history()), edited);
        Fleet retiring = restart.applyTo(moved, 0).succeeding(moved, 3);

        assertThat(restart.applyTo(retiring, 0)).isEqualTo(retiring);
        assertThat(restart.outdatedIn(retiring)).containsExactly("the region of fra");
        assertThat(FleetSettings.of(
                        TopologyFileEdits.withSite(retiring, edited.sites().getFirst(), 0)))
                .as("what `apply site` makes of it")
                .containsEntry("the region of fra", "europe");
    }

    /** The cluster has gone from the older file to the newer, with which this hub last started. */
    private static void assertOnlyTheEditAsks(Fleet older, Fleet newer, Fleet edited) {
        Fleet fleet = newer.founded(0).succeeding(older.founded(0), 2);
        Fleet last = newer.withHistory(fleet.history());

        assertThat(new TopologyFileEdits(last, older).applyTo(fleet, 0)).isEqualTo(fleet);
        assertThat(new TopologyFileEdits(last, older).outdatedIn(fleet)).hasSize(1);
        assertThat(FleetSettings.of(new TopologyFileEdits(last, edited).applyTo(fleet, 0)))
                .isEqualTo(FleetSettings.of(edited));
    }

    private static Fleet fileServing(long since, long until) {
        var site = new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east", since, until);
        return Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of(site)), 60_000);
    }

    private static Fleet fileIn(String region) {
        var site = new ClusterLayout.Site(new SiteLocation("fra", region), "east");
        return Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of(site)), 60_000);
    }

    private static Fleet fileWith(int firstSite, int endSite) {
        List<ClusterLayout.Site> sites = IntStream.range(firstSite, endSite)
                .mapToObj(
                        i -> new ClusterLayout.Site(new SiteLocation("s" + i, "europe"), "east", 1_000, Long.MAX_VALUE))
                .toList();
        return Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east", "west"), sites), 60_000);
    }
}
