package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.Now;

/** Both hubs have paged at one Alertmanager for a window that has ended. East then learns more than west, or learns it sooner. */
class TwoOutboxesTest {
    private static final HubReach APART = new HubReach(Set.of("site"), Now.LONG_AGO);
    private static final long WALL_AT_START = 1_800_000_000_000L;

    private final Map<SortedMap<String, String>, Long> held = new HashMap<>();
    private final List<String> changes = new ArrayList<>();
    private final Map<String, byte[]> storedByWest = new HashMap<>();
    private Map<String, String> annotations = Map.of();
    private int second;
    private int startedAtSecond = -100;
    private boolean takesWest = true;
    private final AlertOutbox east = new AlertOutbox(1, now());
    private AlertOutbox west = new AlertOutbox(1, now());

    @BeforeEach
    void page() {
        fire(east, 0);
        fire(west, 0);
        assertThat(run(20)).containsExactly("1 fires");
    }

    @Test
    void aHubThatIsCutOffForHoursRevivesNoPageEvenIfTheAlertmanagerRestartsLater() {
        west.setReach(APART);
        resolve(east);
        assertThat(run(60)).containsExactly("22 ends");

        restartAlertmanager();

        assertThat(run(8_000)).isEmpty();
    }

    @Test
    void aHubThatIsCutOffFromTheAlertmanagerTooRevivesNoPage() {
        takesWest = false;
        resolve(east);
        run(20);
        west.setReach(APART);
        run(1_800);

        assertThat(west.next(0, now())).isNotEmpty();
        assertThat(west.withoutOutdated(0, true, now()))
                .as("a request that may get through")
                .isEmpty();
        takesWest = true;

        assertThat(run(1_800)).isEmpty();
    }

    @Test
    void aHubThatRestartsWhileItIsCutOffRevivesNoPage() {
        resolve(east);
        run(5);

        restartWestApart();
        assertThat(run(8_000)).isEmpty();

        restartAlertmanager();
        restartWestApart();
        assertThat(run(60)).isEmpty();
    }

    @Test
    void aCutOffHubThatCannotTellAnEndedPageFromAForgottenOneSendsItAsUnconfirmed() {
        resolve(east);
        run(5);

        restartAlertmanager();
        west.setReach(APART);

        assertThat(run(1_800)).singleElement().asString().endsWith("fires");
        assertThat(annotations).containsKey("unconfirmed");
    }

    @Test
    void aPageIsConfirmedAgainOnceItsHubHearsItsSites() {
        assertThat(annotations).isEmpty();
        east.setReach(APART);
        west.setReach(APART);
        run(1_800);
        assertThat(annotations).containsKey("unconfirmed");

        west.setReach(HubReach.WITHOUT_TWIN);

        assertThat(run(60)).isEmpty();
        assertThat(annotations).isEmpty();
    }

    @Test
    void afterItsRestartItStillSendsAPageThatTheAlertmanagerHasForgotten() {
        east.setReach(APART);

        restartAlertmanager();
        restartWestApart();

        assertThat(run(60)).singleElement().asString().endsWith("fires");
    }

    @Test
    void itPagesAtOnceIfTheRowIsTrueAgain() {
        west.setReach(APART);
        resolve(east);
        run(60);

        fire(west, 90);

        assertThat(run(5)).containsExactly("81 fires");
    }

    @Test
    void aPageThatTheAlertmanagerHasOnlyForgottenComesBackAndNeverLapses() {
        west.setReach(APART);
        east.setReach(APART);

        restartAlertmanager();

        assertThat(run(8_000)).containsExactly("1201 fires");
        assertThat(held.values()).singleElement().matches(lapsesAt -> lapsesAt > now().wall());
    }

    @Test
    void aHubThatIsSecondsBehindInABackfillRenewsNoPageThatTheOtherHasEnded() {
        resolve(east);
        assertThat(run(14)).containsExactly("22 ends");

        resolve(west);

        assertThat(run(100)).isEmpty();
    }

    @Test
    void aHubThatHearsAllAndStillHoldsTheAlertHasTheLastWord() {
        resolve(east);

        assertThat(run(100)).containsExactly("22 ends", "61 fires");
    }

    @Test
    void itsEndOfOneIncidentDoesNotEndTheOthersPageForTheNext() {
        resolve(east);
        run(3);
        resolve(west);
        fire(east, 10);
        assertThat(run(3)).containsExactly("24 fires");
        fire(west, 10);
        assertThat(run(3)).isEmpty();

        resolve(east);
        resolve(west);

        assertThat(run(100)).containsExactly("31 ends");
        assertThat(List.of(east, west)).allMatch(hub -> hub.owners().isEmpty());
    }

    /** Alertmanager drops the label without a value. */
    private void fire(AlertOutbox hub, int trueUntilSecond) {
        var labels = new TreeMap<>(Map.of("alertname", "rule", "domain", ""));
        var alert = new Alert(
                labels,
                Alert.State.FIRING,
                new TreeMap<>(),
                WALL_AT_START,
                WALL_AT_START + 1_000L * trueUntilSecond,
                Set.of("site"));
        hub.setFiring("rule", List.of(alert), now());
    }

    private void resolve(AlertOutbox hub) {
        hub.setFiring("rule", List.of(), now());
    }

    private Now now() {
        return new Now(1_000L * second, WALL_AT_START + 1_000L * second);
    }

    private void restartWestApart() {
        west = new AlertOutbox(1, now());
        storedByWest.forEach((owner, bytes) -> west.restore(owner, new ByteReader(bytes), true, now()));
        west.setReach(APART);
        fire(west, 0);
    }

    private void restartAlertmanager() {
        held.clear();
        startedAtSecond = second;
    }

    /** Returns how the page changed at the Alertmanager in those seconds. */
    private List<String> run(int seconds) {
        changes.clear();
        for (int left = seconds; left > 0; left--) {
            second++;
            send(east, true);
            storedByWest.putAll(west.takeUnsaved());
            send(west, takesWest);
        }
        return List.copyOf(changes);
    }

    private void send(AlertOutbox hub, boolean isInReach) {
        hub.onServing(now().wall(), false, now());
        var _ = hub.next(0, now());
        if (!isInReach) {
            hub.onFailed(0);
            return;
        }
        for (Set<String> names : List.of(hub.namesToCheck(0, now()), hub.namesInDoubt(now()))) {
            hub.onListed(0, new AlertmanagerListing(names, held, 1_000L * (second - startedAtSecond)), now());
        }
        hub.withoutOutdated(0, false, now()).forEach(this::take);
        hub.onDelivered(0);
    }

    private void take(AlertmanagerNotice notice) {
        var labels = new TreeMap<>(Map.of("alertname", notice.labels().get("alertname")));
        boolean fires = notice.endsAt() > now().wall();
        if (fires != held.containsKey(labels)) {
            changes.add(second + (fires ? " fires" : " ends"));
        }
        annotations = notice.annotations();
        held.compute(labels, (_, _) -> fires ? notice.endsAt() : null);
    }
}
