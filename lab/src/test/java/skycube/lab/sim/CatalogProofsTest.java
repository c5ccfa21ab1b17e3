package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.hub.fleet.ChangeOutcome;
import skycube.hub.model.CatalogSigner;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.RegistrationResult;
import skycube.hub.model.StandingQuery;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.lab.sim.world.SimulatedCatalogSigner;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.SimulatedNode;
import skycube.lab.sim.world.SimulatedSite;
import skycube.lab.sim.world.TestHooks;
import skycube.testing.Slow;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.DeletedIds;
import skycube.wire.EntryProof;
import skycube.wire.Fleet;
import skycube.wire.FleetFormat;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

/** A thief writes into the log of the site s0, and the cluster's secrets are replaced. */
@Execution(CONCURRENT)
class CatalogProofsTest {
    private static final String COUNT = "SELECT count(*) AS n FROM requests";
    private static final SimulatedCatalogSigner NEW =
            new SimulatedCatalogSigner(2, Set.of(SimulatedCatalogSigner.FIRST.authority()));
    private static final SimulatedCatalogSigner NEW_WITHOUT_FORMER = new SimulatedCatalogSigner(2, Set.of());
    private static final List<SignedEntry> ALL_IDS =
            SignedEntry.unsigned(List.of(new DeletedIds(Long.MIN_VALUE, -1), new DeletedIds(0, Long.MAX_VALUE)));

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);
    private final QueryDefinition query =
            ((RegistrationResult.Registered) hubs.put(EAST, "q", COUNT)).query().definition();

    @Test
    void aSiteCannotDeleteAQuery() {
        forge(SignedEntry.unsigned(List.of(DeletedIds.of(query))));

        assertThatAllGoOnWith("q");
    }

    @Test
    @Slow
    void aSiteCannotDeleteFutureQueries() {
        forge(ALL_IDS);

        assertThat(hubs.put(WEST, "later", COUNT)).isInstanceOf(RegistrationResult.Registered.class);
        assertThatAllGoOnWith("later", "q");
    }

    @Test
    void neitherAnAlteredFleetNorOneOfAnotherClusterIsBelieved() {
        Fleet genuine = hubs.hub(EAST).fleet();
        Fleet withoutHubs = genuine.withHubs(List.of()).succeeding(genuine, 1_000);

        forge(List.of(new SignedEntry(
                withoutHubs, site(0).catalog().signedFleet().orElseThrow().proof())));
        forge(new SimulatedCatalogSigner(9, Set.of()).signed(List.of(withoutHubs)));

        assertThat(hubs.hub(EAST).fleet()).isEqualTo(genuine);
        assertThatAllGoOnWith("q");
    }

    @Test
    void theProofsOfTwoRangesDoNotCoverWhatLiesBetweenThem() {
        List<SignedEntry> around = SimulatedCatalogSigner.FIRST.signed(List.of(
                new DeletedIds(query.id() - 5, query.id() - 1), new DeletedIds(query.id() + 1, query.id() + 5)));
        var across = new DeletedIds(query.id() - 5, query.id() + 5);

        forge(around);
        forge(around.stream().map(one -> new SignedEntry(across, one.proof())).toList());

        assertThatAllGoOnWith("q");
    }

    @Test
    void aHubThatLosesItsDiskJustAfterNewSecretsRegainsAllFromASiteThatWasAway() {
        hubs.run(5);
        List.of(0, 1, 2).forEach(hubs::stopSite);
        restartBoth(NEW, false);
        hubs.run(5);

        restartBoth(NEW, true);
        hubs.run(30);
        assertThat(hubs.machine(EAST).serving())
                .as("a hub with an empty catalog")
                .isEmpty();
        site(1).nodes().forEach(SimulatedNode::start);
        hubs.run(30);

        assertThat(names(EAST)).containsExactly("q");
        assertThat(hubs.hub(EAST).fleet()).isEqualTo(site(2).catalog().fleet().orElseThrow());
    }

    @Test
    @Slow
    void sitesGetNewProofsSoThatTheFormerSecretsAreNotNeededForLong() {
        restartBoth(NEW_WITHOUT_FORMER, false);
        hubs.run(30);

        restartBoth(NEW_WITHOUT_FORMER, true);

        assertThatAllGoOnWith("q");
    }

    @Test
    @Slow
    void aHubsFormerKeyIsOfNoUseOnceTheSiteHasReportedUnderNewSecrets() {
        restartBoth(NEW, false);
        hubs.run(30);
        restartBoth(NEW, false);

        forge(SimulatedCatalogSigner.FIRST.signed(List.of(DeletedIds.of(query))));

        assertThatAllGoOnWith("q");
    }

    @Test
    @Slow
    void hubsThatCanProveNothingDoNotServeUntilAnOperatorTrustsASite() {
        hubs.run(5);
        Catalog kept = site(0).catalog();
        restartBoth(NEW_WITHOUT_FORMER, true);
        hubs.run(60);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(hubs.machine(hub).waitingFor().orElse("")).contains("--trust-entries-of s0");
            assertThat(hubs.machine(hub).fleet()).isEmpty();
        }
        assertThat(site(0).catalog().signedEntries()).isEqualTo(kept.signedEntries());

        restartDeciding(EAST, "s1", true);
        assertThatAllGoOnWith("q");
    }

    @Test
    void aNewSiteDoesNotMakeHubsThatCanProveNothingFoundANewCluster() {
        hubs.run(5);
        restartBoth(NEW_WITHOUT_FORMER, true);
        emptyCatalogOf(2);

        hubs.run(60);

        assertThat(hubs.machine(EAST).serving()).isEmpty();
        assertThat(hubs.machine(EAST).fleet()).isEmpty();
    }

    @Test
    void entriesForgedBeforeNewSecretsAreReportedAndDroppedWhenAnOperatorSaysSo() {
        hubs.run(5);
        restartBoth(NEW, false);
        hubs.cut(EAST, "s0");
        hubs.cut(WEST, "s0");
        forge(ALL_IDS);
        hubs.join("s0", "east", "west");
        hubs.run(30);

        assertThat(names(EAST)).containsExactly("q");
        assertThat(hubs.status(EAST).unprovedCatalogs())
                .singleElement()
                .asString()
                .contains("--drop-entries-of s0");

        restartDeciding(EAST, "s0", false);
        assertThatAllGoOnWith("q");
    }

    @Test
    void aQueryThatOnlyOneSiteHasIsNotDroppedForWantOfAProof() {
        hubs.run(5);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        assertThat(hubs.put(EAST, "rare", COUNT)).isInstanceOf(RegistrationResult.Unconfirmed.class);
        restartBoth(NEW_WITHOUT_FORMER, false);
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.join("east", "west", "s1", "s2");
        hubs.reconnect(WEST);

        assertThat(hubs.status(WEST).unprovedCatalogs())
                .singleElement()
                .asString()
                .contains("the query rare");

        restartDeciding(WEST, "s0", true);
        assertThatAllGoOnWith("q", "rare");
    }

    @Test
    void replayedEntriesBringNoDeletedQueryBack() {
        hubs.run(5);
        List<SignedEntry> recorded = site(0).catalog().signedEntries();
        hubs.put(EAST, "other", COUNT);
        hubs.<DeletionResult>call(EAST, (hub, now) -> hub.delete("q", OptionalLong.empty(), now));
        hubs.run(5);
        restartBoth(SimulatedCatalogSigner.FIRST, true);
        emptyCatalogOf(0);

        forge(recorded);

        assertThatAllGoOnWith("other");
    }

    @Test
    void aReplayedFleetFromWhenTheThiefsSiteWasTheOnlyOneMakesNoFinalWithoutTheOthers() {
        Fleet present = hubs.hub(EAST).fleet();
        ClusterLayout alone =
                TopologyEdits.without(TopologyEdits.without(hubs.world().layout(), "s1"), "s2");
        Fleet first = Fleet.draft(alone, present.finalsMillis()).founded(present.foundedAt());
        hubs.<ChangeOutcome>call(EAST, (hub, now) -> hub.writeOff("s2", TwoHubs.at(9_000), now));
        hubs.machine(EAST).kill();
        hubs.cutOff(WEST);
        emptyCatalogOf(0);
        forge(SimulatedCatalogSigner.FIRST.signed(List.of(first, query)));

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.join("west", "s0");
        hubs.runUntil(100);
        assertThat(hubs.answer(WEST, "q", 60).isFinal()).isFalse();

        hubs.reconnect(WEST);
        assertThat(hubs.answer(WEST, "q", 60).isFinal()).isTrue();
        assertThat(hubs.answer(WEST, "q", 60).sites()).hasSize(3);
    }

    @Test
    void foldersOfAReleaseWithoutProofsAreReadAndTheSitesCopiesAreSigned() {
        goBackToReleaseWithoutProofs();

        restartBoth(SimulatedCatalogSigner.FIRST, false);
        hubs.run(20);
        restartBoth(SimulatedCatalogSigner.FIRST, true);

        assertThatAllGoOnWith("q");
    }

    @Test
    void aSiteThatMissedTheUpgradeIsNotBelievedWithoutAProof() {
        goBackToReleaseWithoutProofs();
        hubs.cut(EAST, "s0");
        hubs.cut(WEST, "s0");
        restartBoth(SimulatedCatalogSigner.FIRST, false);

        forge(ALL_IDS);
        hubs.join("s0", "east", "west");
        hubs.run(30);

        assertThat(names(EAST)).isEqualTo(names(WEST)).containsExactly("q");
    }

    @Test
    void anEntryOfARevokedHubIsTakenFromASiteThatWasAwayButFromNoneThatHasBeenHeardSince() {
        var keys = new RevocableKeys(new AtomicBoolean());
        restartBoth(keys, false);
        hubs.run(20);
        hubs.machine(WEST).kill();
        hubs.cutOff(EAST);
        hubs.run(30);
        var genuine = new DeletedIds(query.id() + 10, query.id() + 11);
        forge(NEW.signed(List.of(genuine)));

        keys.isRevoked.set(true);
        hubs.reconnect(EAST);
        hubs.run(30);
        forge(NEW.signed(List.of(DeletedIds.of(query))));
        hubs.machine(WEST).start();

        assertThat(site(1).catalog().has(genuine)).isTrue();
        assertThatAllGoOnWith("q");
    }

    @Test
    void aHubStoresNoFleetThatHasConfirmedALaterRelease() {
        Fleet fleet = hubs.hub(EAST).fleet();
        Fleet later = fleet.withFormat(fleet.format() + 1).succeeding(fleet, fleet.version() + 1);

        assertThatThrownBy(() -> forge(SimulatedCatalogSigner.FIRST.signed(List.of(later))))
                .hasMessageContaining("the fleet has confirmed format " + later.format());
        for (var hub : hubs.world().hubs()) {
            assertThat(FleetFormat.read(new ByteReader(hub.disk().get(StoreTable.FLEET.prefix()))))
                    .isEqualTo(fleet);
        }
    }

    /** {@link #NEW} stands for the certificate of another hub, which can be revoked while this one runs. */
    private record RevocableKeys(AtomicBoolean isRevoked) implements CatalogSigner {
        @Override
        public long authority() {
            return SimulatedCatalogSigner.FIRST.authority();
        }

        @Override
        public long signersVersion() {
            return authority() + (isRevoked.get() ? 1 : 0);
        }

        @Override
        public boolean hasPresentSigner(EntryProof proof) {
            return proof.authority() == authority() || !isRevoked.get();
        }

        @Override
        public boolean followsEarlierSecrets() {
            return false;
        }

        @Override
        public EntryProof prove(byte[] content) {
            return SimulatedCatalogSigner.FIRST.prove(content);
        }

        @Override
        public boolean proves(EntryProof proof, byte[] content) {
            return NEW.proves(proof, content);
        }
    }

    /** Hubs then store and send each entry bare. */
    private void goBackToReleaseWithoutProofs() {
        restartBoth(new NoKeys(), false);
        hubs.run(20);
        assertThat(site(1).catalog().signedEntries())
                .allMatch(one -> one.proof().equals(EntryProof.NONE));
        var bare = new ByteWriter();
        query.write(bare);
        byte[] key = new ByteWriter().oneByte('q').fixed(query.id()).toArray();
        for (var hub : hubs.world().hubs()) {
            assertThat(hub.disk().get(key)).startsWith(bare.toArray());
            hub.disk().write(List.of(new Store.Put(key, bare.toArray())));
            hub.disk().sync();
        }
    }

    private record NoKeys() implements CatalogSigner {
        @Override
        public long authority() {
            return EntryProof.NONE.authority();
        }

        @Override
        public boolean followsEarlierSecrets() {
            return false;
        }

        @Override
        public EntryProof prove(byte[] content) {
            return EntryProof.NONE;
        }

        @Override
        public boolean proves(EntryProof proof, byte[] content) {
            return true;
        }
    }

    /** Every node has just those queries, and the newest windows become final with all sites. */
    private void assertThatAllGoOnWith(String... queries) {
        hubs.run(45);
        int second = (int) (hubs.world().timeline().now() - TwoHubs.at(20)) / 5_000 * 5;
        for (int hub : List.of(EAST, WEST)) {
            assertThat(names(hub)).containsExactly(queries);
            assertThat(hubs.status(hub).unprovedCatalogs()).isEmpty();
            assertThat(hubs.answer(hub, queries[0], second).isFinal()).isTrue();
        }
        for (SimulatedSite site : hubs.world().sites()) {
            assertThat(site.catalog().live()).map(QueryDefinition::name).containsExactlyInAnyOrder(queries);
            assertThat(site.catalog().fleet()).contains(hubs.hub(EAST).fleet());
        }
    }

    private void forge(List<SignedEntry> entries) {
        site(0).nodes().forEach(node -> node.remember(entries));
        hubs.run(10);
    }

    private void emptyCatalogOf(int site) {
        List<Long> all = site(site).catalog().signedEntries().stream()
                .map(SignedEntry::digest)
                .toList();
        site(site).nodes().forEach(node -> node.forget(all));
        hubs.world().timeline().runFor(60);
    }

    private void restartBoth(CatalogSigner signer, boolean loseDisks) {
        hubs.world().hubs().forEach(hub -> hub.kill());
        for (var hub : hubs.world().hubs()) {
            hub.setKeys(signer);
            if (loseDisks) {
                hub.replaceDisk(new SimulatedHubStore());
            }
            hub.start();
        }
    }

    private void restartDeciding(int hub, String site, boolean areGenuine) {
        hubs.machine(hub).kill();
        hubs.machine(hub).start(started -> started.decideOnUnprovedEntries(site, areGenuine));
    }

    private List<String> names(int hub) {
        return hubs.hub(hub).queries().stream().map(StandingQuery::name).toList();
    }

    private SimulatedSite site(int index) {
        return hubs.world().sites().get(index);
    }
}
