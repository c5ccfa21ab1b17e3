package skycube.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import skycube.hub.model.BoardName;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.wire.StoredQueryDecomposition;

/** An acknowledged change of the catalog outlasts one lost disk and one absent site, and no hub acts as if it could not have missed one. */
@Execution(CONCURRENT)
class CatalogChangesTest {
    /** Unneeded uploads are cleared away within two minutes. */
    private static final int CLEARING_SECONDS = 150;

    private final TwoHubs hubs = new TwoHubs(TestHooks.UNTOUCHED);

    @Test
    void aChangeOfALookupIsNotUndoneByAnEarlierOneThatAnAbsentSiteBringsBack() {
        upload(EAST, "old", "first");
        upload(EAST, "prices", "first");
        leaveEastWithS0AndS1();
        upload(EAST, "new", "first");
        upload(EAST, "old", "");
        upload(EAST, "prices", "second");
        loseEastsDiskAndS0();

        upload(WEST, "new", "");
        upload(WEST, "old", "first");
        upload(EAST, "prices", "first");
        hubs.run(CLEARING_SECONDS);
        bringBackS0();

        assertThat(lookupsAt(EAST)).containsExactly("old first", "prices first").isEqualTo(lookupsAt(WEST));
    }

    @Test
    void aBoardOutlastsALostDiskAndAnAbsentSiteAndIsNoLookup() {
        String board = new BoardName("incident", "test").upload();
        upload(EAST, board, "first");
        leaveEastWithS0AndS1();
        upload(EAST, board, "second");
        loseEastsDiskAndS0();
        hubs.run(CLEARING_SECONDS);

        assertThat(hubs.hub(WEST).lookups().boards())
                .singleElement()
                .satisfies(kept -> assertThat(kept.content()).asString(UTF_8).isEqualTo("second"));
        assertThat(hubs.hub(WEST).lookups().all()).hasSize(1);
        assertThat(hubs.hub(WEST).lookups().current(board)).isEmpty();
        assertThat(lookupsAt(WEST)).isEmpty();
    }

    @Test
    void noBoardIsStoredWhileANodeMayBeRolledBack() {
        String board = new BoardName("incident", "test").upload();

        LookupChangeResult reply = new TwoHubs(new UnconfirmedRelease())
                .call(EAST, (hub, now) -> hub.putLookup(board, "{}".getBytes(UTF_8), "test", 8_000, now));

        assertThat(reply).isInstanceOf(LookupChangeResult.UpgradeUnconfirmed.class);
    }

    @Test
    void aHubThatMayHaveMissedAnUploadAddsNoQueryOverThatLookup() {
        upload(WEST, "customers", "old");
        leaveEastWithS0();
        upload(WEST, "customers", "new");

        assertThat(putOverLookup(EAST)).isInstanceOf(RegistrationResult.Unconfirmed.class);
        hubs.reconnect(EAST);

        assertThat(hubs.hub(EAST).query("bill")).isEmpty();
        assertThat(putOverLookup(EAST)).isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    void aVersionIsKeptForAQueryThatAHubHasLostWithItsDisk() {
        upload(EAST, "customers", "first");
        long first = uploadAt(EAST);
        leaveEastWithS0AndS1();
        assertThat(putOverLookup(EAST)).isInstanceOf(RegistrationResult.Registered.class);
        loseEastsDiskAndS0();

        upload(EAST, "customers", "second");
        long second = uploadAt(EAST);
        upload(EAST, "customers", "third");
        hubs.run(CLEARING_SECONDS);

        assertThat(hubs.hub(EAST).lookups().whole(second)).isEmpty();
        assertThat(hubs.hub(EAST).query("bill")).isPresent();
        assertThat(hubs.hub(EAST).lookups().whole(first)).isPresent();
    }

    @Test
    void ofTwoHubsThatAreApartOnlyTheOneWithAQuorumChangesOrUsesALookup() {
        upload(EAST, "customers", "old");
        leaveEastWithS0();

        assertThat(tryUpload(EAST, "customers", "east's")).isInstanceOf(LookupChangeResult.Unconfirmed.class);
        assertThat(tryUpload(EAST, "customers", "")).isInstanceOf(LookupChangeResult.Unconfirmed.class);
        assertThat(putOverLookup(EAST)).isInstanceOf(RegistrationResult.Unconfirmed.class);
        upload(WEST, "customers", "west's");
        assertThat(putOverLookup(WEST)).isInstanceOf(RegistrationResult.Registered.class);
        hubs.reconnect(EAST);

        assertThat(lookupsAt(EAST)).containsExactly("customers west's").isEqualTo(lookupsAt(WEST));
    }

    @Test
    void aHubLearnsFromAQuorumThatTheOtherHasJustReplacedALookup() {
        upload(EAST, "customers", "old");
        leaveEastWithS0AndS1();
        hubs.join("west", "s1");
        hubs.run(10);
        upload(WEST, "customers", "new");

        assertThat(putOverLookup(EAST))
                .as("the query over the old version")
                .isInstanceOf(RegistrationResult.Unconfirmed.class);
        assertThat(lookupsAt(EAST)).containsExactly("customers new");
        assertThat(putOverLookup(EAST)).isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    void afterALostDiskAQueryGetsTheLatestVersionOfALookupWithoutTheAbsentSite() {
        upload(EAST, "customers", "old");
        leaveEastWithS0AndS1();
        upload(EAST, "customers", "new");
        loseEastsDiskAndS0();

        assertThat(putOverLookup(WEST)).isInstanceOf(RegistrationResult.Registered.class);
        assertThat(lookupsAt(WEST)).containsExactly("customers new");
    }

    @Test
    void withoutTheOtherHubADeletionTakesTwoSitesAndThenOutlastsOneOfThemAndTheHubsDisk() {
        hubs.put(EAST, "q", COUNT);
        long id = hubs.hub(EAST).definition("q").orElseThrow().id();
        leaveEastWithS0();
        assertThat(delete(id)).isEqualTo(DeletionResult.UNCONFIRMED);
        hubs.cut(WEST, "s1");
        hubs.join("east", "s1");
        hubs.run(10);
        assertThat(delete(id)).isEqualTo(DeletionResult.DELETED);

        loseEastsDiskAndS0();

        assertThat(hubs.hub(EAST).queries()).isEmpty();
        assertThat(hubs.hub(WEST).queries()).isEmpty();
    }

    @Test
    void aClientDeletesNoQueryOfAnotherOwnerThatArrivesWhileItsRequestWaits() {
        var request = new QueryRequest("q", COUNT, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "ann");
        var _ = hubs.hub(EAST).register(request, hubs.machine(EAST).machine().now());

        DeletionResult result = hubs.call(
                WEST,
                (hub, now) -> hub.delete(
                        "q", OptionalLong.empty(), query -> query.owner().equals("bob"), now));

        assertThat(result).isEqualTo(DeletionResult.FORBIDDEN);
        assertThat(hubs.hub(WEST).query("q")).isPresent();
    }

    private void leaveEastWithS0() {
        hubs.run(5);
        hubs.cut(EAST, "west", "s1", "s2");
        hubs.cut(WEST, "s0");
        hubs.run(20);
    }

    private void leaveEastWithS0AndS1() {
        hubs.run(5);
        hubs.cut(EAST, "west", "s2");
        hubs.cut(WEST, "s0", "s1");
        hubs.run(20);
    }

    private void loseEastsDiskAndS0() {
        hubs.cut(EAST, "s0");
        hubs.join("east", "west", "s1", "s2");
        hubs.join("west", "s1");
        hubs.restartOn(EAST, new SimulatedHubStore());
        hubs.run(30);
    }

    private void bringBackS0() {
        hubs.join("s0", "east", "west");
        hubs.run(30);
    }

    private DeletionResult delete(long id) {
        return hubs.call(EAST, (hub, now) -> hub.delete("q", OptionalLong.of(id), now));
    }

    private void upload(int at, String name, String content) {
        assertThat(tryUpload(at, name, content)).isInstanceOf(LookupChangeResult.Stored.class);
    }

    private LookupChangeResult tryUpload(int at, String name, String content) {
        return hubs.call(at, (hub, now) -> hub.putLookup(name, content.getBytes(UTF_8), "test", 8_000, now));
    }

    private long uploadAt(int hub) {
        return hubs.hub(hub).lookups().current("customers").orElseThrow().id();
    }

    private List<String> lookupsAt(int hub) {
        return hubs.hub(hub).lookups().current().stream()
                .map(upload -> upload.name() + " " + new String(upload.content(), UTF_8))
                .toList();
    }

    private RegistrationResult putOverLookup(int at) {
        return hubs.call(at, (hub, now) -> hub.register(requestOverLookup(at), now));
    }

    private QueryRequest requestOverLookup(int at) {
        return new QueryRequest("bill", COUNT, 5_000, 5_000, 5_000, false, OptionalLong.empty(), "test")
                .withCut(Optional.of(new StoredQueryDecomposition(List.of(COUNT), true, "{}", List.of(uploadAt(at)))));
    }
}
