package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.Now;

/** Alertmanager 0 takes what it is sent unless a test takes it down. Alertmanager 1 never replies. */
class AlertOutboxTest {
    private static final HubReach APART = new HubReach(Set.of("unheard"), Now.LONG_AGO);
    private static final long WALL_AT_START = 1_800_000_000_000L;

    private int second;
    private boolean isDown;
    private boolean refuses;
    private boolean isServing = true;
    private AlertOutbox outbox = new AlertOutbox(2, now());

    @Test
    void aPageIsSentAtOnceRenewedAndEndedOnce() {
        fire("x");
        assertThat(run(70)).containsExactly("1 x fires", "31 x fires", "61 x fires");

        fire();
        assertThat(run(100)).containsExactly("72 x ends");
    }

    @Test
    void anAlertThatComesBackAtOnceIsNeverEnded() {
        fire("x");
        run(20);

        fire();
        run(1);
        fire("x");

        assertThat(run(15)).containsExactly("31 x fires");
    }

    @Test
    void anAlertmanagerThatWasDownHearsTheLatestOfEachPageThatItMayHold() {
        fire("ended", "lasting");
        run(20);
        isDown = true;
        fire("lasting", "new");

        run(200);
        isDown = false;

        assertThat(run(1)).containsExactlyInAnyOrder("221 ended ends", "221 lasting fires", "221 new fires");
    }

    @Test
    void ofThePagesThatComeAndGoWhileNoneAnswersOnlyTheFirstThousandWait() {
        isDown = true;
        run(20);
        for (int round = 0; round < 50; round++) {
            String prefix = round + "-";
            fire(IntStream.range(0, 1_000).mapToObj(i -> prefix + i).toArray(String[]::new));
            run(5);
        }

        assertThat(outbox.backlog(0)).isLessThanOrEqualTo(1_000 + 1_000);
        assertThat(outbox.backlog(1)).isEqualTo(1_000 + 1_000);
        isDown = false;
        assertThat(run(200))
                .filteredOn(line -> line.matches("\\d+ 0-\\d+ ends"))
                .hasSize(1_000);
        assertThat(outbox.backlog(1)).isEqualTo(1_000);
    }

    @Test
    void pagesThatComeAndGoLeaveNoBacklogAtOneThatIsDownWhileAnotherTakesThem() {
        run(20);
        for (int round = 0; round < 50; round++) {
            String prefix = round + "-";
            fire(IntStream.range(0, 20).mapToObj(i -> prefix + i).toArray(String[]::new));
            run(5);
        }

        assertThat(outbox.backlog(1)).isEqualTo(20);
    }

    @Test
    void aPageThatFiresAndEndsDuringAnOutageIsSentAfterwardsAndLastsLongEnoughToBePassedOn() {
        fireAndEndDuringOutage();

        assertThat(run(100)).containsExactly("141 x fires", "178 x ends");
    }

    @Test
    void aPageThatWaitsForAnAlertmanagerOutlastsARestart() {
        fireAndEndDuringOutage();
        restart();
        fire();

        assertThat(run(100)).containsExactly("156 x fires", "193 x ends");
    }

    @Test
    void aPageDoesNotWaitIfTheOtherHubWasThereAndHasDeliveredItsOwn() {
        fireAndEndDuringOutage();
        outbox.onTwinDelivered("rule", WALL_AT_START - 1, (_, _) -> true, now());

        assertThat(run(100)).containsExactly("177 x ends");
    }

    @Test
    void aPageStillWaitsIfTheOtherHubCameLaterThanItsAlert() {
        fireAndEndDuringOutage();
        outbox.onTwinDelivered("rule", now().wall(), (_, _) -> true, now());

        assertThat(run(1)).containsExactly("141 x fires");
    }

    private void fireAndEndDuringOutage() {
        run(20);
        isDown = true;
        fire("x");
        run(20);
        fire();
        run(100);
        isDown = false;
    }

    @Test
    void afterARestartAPageThatTheOtherHubMayHaveEndedIsNotRenewedButEnded() {
        fire("over", "lasting");
        run(20);

        restart();
        run(5);
        fire("lasting", "new");

        assertThat(run(20)).containsExactly("26 new fires", "36 over ends", "36 lasting fires");
    }

    @Test
    void aHubThatNeverCatchesUpStillRenewsItsPages() {
        fire("x");
        run(20);

        isServing = false;
        restart();

        assertThat(run(95)).containsExactly("80 x fires", "110 x fires");
    }

    @Test
    void afterAPauseNothingStaleIsSent() {
        fire("x");
        run(20);

        second += 600;
        run(3);
        fire();

        assertThat(run(60)).containsExactly("636 x ends");
    }

    @Test
    void aHubThatIsCutOffRevivesNoPageThatTheOtherMayHaveEndedYetLetsNoneLapse() {
        fire("held", "current");
        run(20);

        outbox.setReach(APART);

        List<String> taken = run(2_000);
        assertThat(taken).filteredOn(line -> line.contains("held")).containsExactly("1201 held fires");
        assertThat(taken).contains("31 current fires", "61 current fires");
    }

    @Test
    void itGoesOnRenewingAPageWhoseOwnSitesItHears() {
        fire("nearby");
        run(20);

        outbox.setReach(APART);

        assertThat(run(50)).containsExactly("31 nearby fires", "61 nearby fires");
    }

    @Test
    void itRenewsNothingBeforeItKnowsThatItIsCutOff() {
        fire("held");
        run(20);

        outbox.setReach(new HubReach(Set.of(), now().elapsed()));

        assertThat(run(15)).isEmpty();
    }

    @Test
    void itSendsEvenThoseAgainOnceTheAlertmanagerHasBeenDown() {
        fire("held", "current");
        run(20);
        outbox.setReach(APART);

        isDown = true;
        run(20);
        isDown = false;

        assertThat(run(30)).contains("61 held fires");
    }

    @Test
    void aReplacedRuleDoesNotEndThePageOfItsSuccessor() {
        fire("x");
        run(20);

        outbox.setFiring("successor", List.of(alert("x")), now());
        fire();

        assertThat(run(15)).containsExactly("31 x fires");
    }

    @Test
    void aReturningHubThatHasYetToWaitForARulesSuccessorDoesNotEndItsPage() {
        fire("lasting", "brief");
        run(20);
        restart();
        fire();

        outbox.setAlerts("successor", List.of(pending("lasting"), pending("brief")), 0, 0, now());
        assertThat(run(60)).isEmpty();

        outbox.setAlerts("successor", List.of(alert("lasting")), 0, 0, now());
        assertThat(run(5)).containsExactly("81 lasting fires", "81 brief ends");
    }

    @Test
    void aPageForAWindowThatCameLateLastsLongEnoughToBePassedOn() {
        run(20);
        outbox.setAlerts("rule", List.of(alert("x")), 20_000, 20_000, now());
        assertThat(run(1)).containsExactly("21 x fires");

        fire();

        assertThat(run(30)).containsExactly("42 x ends");
    }

    @Test
    void aRefusedEndGoesAgainWithTheRenewalsUntilThePageHasLapsed() {
        fire("lapsed", "x");
        run(20);
        refuses = true;
        fire("x");
        run(3_700);
        fire();
        run(10);

        refuses = false;

        assertThat(run(100)).containsExactly("3752 x ends");
    }

    @Test
    void hubsThatAreApartAndHearDifferentSitesPageOnce() {
        AlertOutbox other = fireAtHubsThatAreApart("current");

        var taken = new ArrayList<String>();
        while (second < 300) {
            if (second == 20) {
                fire(); // The sites that this hub hears are well again.
            }
            taken.addAll(runBeside(other));
        }

        assertThat(taken).isNotEmpty().noneMatch(notice -> notice.contains("ends"));
        assertThat(run(61))
                .as("once the other hub has died")
                .singleElement()
                .asString()
                .contains("ends");
    }

    /** Returns the other hub's outbox. */
    private AlertOutbox fireAtHubsThatAreApart(String name) {
        AlertOutbox other = outbox;
        fire(name);
        outbox = new AlertOutbox(2, now());
        fire(name);
        Stream.of(outbox, other).forEach(hub -> hub.setReach(APART));
        return other;
    }

    /** Returns what Alertmanager 0 took from both hubs in one second. */
    private List<String> runBeside(AlertOutbox other) {
        var taken = new ArrayList<>(run(1));
        for (AlertmanagerNotice notice : other.next(0, now())) {
            taken.add("the other hub fires");
            if (!outbox.namesInDoubt(now()).isEmpty()) {
                outbox.onListed(
                        0, new AlertmanagerListing(Set.of(""), Map.of(notice.labels(), notice.endsAt()), 0), now());
            }
        }
        return taken;
    }

    private static Alert pending(String name) {
        return new Alert(
                alert(name).labels(), Alert.State.PENDING, new TreeMap<>(), WALL_AT_START, WALL_AT_START, Set.of());
    }

    private void restart() {
        Map<String, byte[]> saved = outbox.takeUnsaved();
        outbox = new AlertOutbox(2, now());
        saved.forEach((owner, bytes) -> outbox.restore(owner, new ByteReader(bytes), true, now()));
    }

    private void fire(String... names) {
        outbox.setFiring("rule", Stream.of(names).map(AlertOutboxTest::alert).toList(), now());
    }

    /** Returns what Alertmanager 0 took in those seconds. */
    private List<String> run(int seconds) {
        var taken = new ArrayList<String>();
        for (int left = seconds; left > 0; left--) {
            second++;
            if (isServing) {
                outbox.onServing(now().wall(), false, now());
            }
            List<AlertmanagerNotice> batch = outbox.next(0, now());
            assertThat(batch).allMatch(notice -> notice.startsAt() < notice.endsAt());
            if (isDown && !batch.isEmpty()) {
                outbox.onFailed(0);
            } else if (refuses && !batch.isEmpty()) {
                outbox.onRefused(0, now());
            } else {
                outbox.onDelivered(0);
                batch.forEach(notice -> taken.add(second + " " + notice.labels().get("name")
                        + (notice.endsAt() > now().wall() ? " fires" : " ends")));
            }
        }
        return taken;
    }

    private Now now() {
        return new Now(1_000L * second, WALL_AT_START + 1_000L * second);
    }

    private static Alert alert(String name) {
        return new Alert(
                new TreeMap<>(Map.of("name", name)),
                Alert.State.FIRING,
                new TreeMap<>(),
                WALL_AT_START,
                name.equals("current") ? Long.MAX_VALUE : WALL_AT_START,
                Set.of(name.equals("nearby") ? "heard" : "unheard"));
    }
}
