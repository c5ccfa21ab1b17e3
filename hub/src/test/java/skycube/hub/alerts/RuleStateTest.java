package skycube.hub.alerts;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.alerts.MadeUpAnswer.row;
import static skycube.hub.alerts.MadeUpAnswer.window;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.WindowSeries;
import skycube.hub.model.SiteShares;
import skycube.wire.AlertRule;

/** Window number N runs from second 10 N. */
class RuleStateTest {
    private final Map<String, Long> heardAt = new HashMap<>();
    private long returnedAt;
    private long twinPresentSince;
    private Rule rule = rule(0, false);
    private RuleState state = new RuleState(rule);

    @Test
    void aSureRowFiresAtOnceWithTheRulesLabelsAndItsOwn() {
        judge(1, window(0).with("x").maybe("y"));

        assertThat(alerts()).containsExactly("x FIRING", "y UNDECIDED");
        assertThat(state.alerts().getFirst().labels())
                .isEqualTo(Map.of("alertname", "errors", "severity", "page", "domain", "x"));
        assertThat(state.alerts())
                .extracting(alert -> alert.annotations().get("n"))
                .containsExactly("7", "3..∞");
    }

    @Test
    void onlyAnEndedWindowThatIsCompleteAndSurelyWithoutTheRowResolves() {
        judge(1, window(0).with("x"));

        judge(2, window(0));
        judge(11, window(1));
        judge(22, window(1).complete("a"));
        judge(23, window(1).asFinal().maybe("x"));
        judge(24, window(1).asFinal().withUnlistedRows());
        judge(33, window(2).complete("a").silentProducerAt("b"));
        judge(53, window(4).complete("a").missing("b"));
        assertThat(alerts()).containsExactly("x FIRING");

        judge(63, window(5).asFinal());
        assertThat(alerts()).isEmpty();
    }

    @Test
    void aSiteThatFallsSilentHoldsTheAlertEvenAfterOthersHaveKeptItTrue() {
        judge(1, window(0).with("x"));
        judge(31, window(3).with("x").missing("b"));
        judge(53, window(4).complete("a").missing("b"));
        assertThat(alerts()).containsExactly("x FIRING");

        judge(63, window(5).complete("a").writtenOff("b"));
        assertThat(alerts()).isEmpty();
    }

    @Test
    void aSiteThatWasMissingAllAlongHoldsNothingUnlessItHasDeliveredForThatWindow() {
        heardAt.put("b", 25_000L);
        judge(29, window(2).with("late").missing("b"));
        judge(51, window(5).with("x").missing("b"));

        judge(73, window(6).complete("a").missing("b"));

        assertThat(alerts()).containsExactly("late FIRING");
    }

    @Test
    void anOlderWindowNeitherResolvesNorRevives() {
        judge(11, window(1).with("x").missing("b"));
        judge(13, window(0).asFinal());
        assertThat(alerts()).containsExactly("x FIRING");

        judge(33, window(2).complete("a").missing("b"));
        judge(40, window(1).asFinal().with("x").with("news"));
        assertThat(alerts()).containsExactly("news FIRING");

        judge(41, window(4).with("x"));
        assertThat(alerts()).contains("x FIRING");
    }

    @Test
    void anOlderWindowDoesNotReviveAnAlertThatANewWindowHasMadeUndecided() {
        judge(1, window(0).with("x"));
        judge(23, window(1).asFinal());
        judge(24, window(2).maybe("x"));

        judge(25, window(0).asFinal().with("x"));
        assertThat(alerts()).containsExactly("x UNDECIDED");

        judge(26, window(2).with("x"));
        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void theWaitRunsOnAcrossWindowsAndThroughDoubt() {
        use(rule(15, false));
        judge(4, window(0).with("x"));
        judge(11, window(1).maybe("x"));
        assertThat(alerts()).containsExactly("x UNDECIDED");

        judge(14, window(1).with("x"));
        assertThat(state.nextFiring()).isEqualTo(19_000);
        state.fireDue(18_999);
        assertThat(alerts()).containsExactly("x PENDING");

        state.fireDue(19_000);
        judge(21, window(2).maybe("x"));
        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void oneBurstDoesNotFireWhileTheWindowThatWillResolveItIsOpen() {
        use(rule(15, false));
        judge(1, window(0).with("x"));

        judge(19, window(1));
        assertThat(alerts()).containsExactly("x PENDING");

        judge(23, window(1).asFinal());
        judge(24, window(2).with("x"));
        assertThat(state.alerts().getFirst().since()).isEqualTo(24_000);
    }

    @Test
    void aRowThatMoreRecordsHaveTakenOutAgainDoesNotFire() {
        use(rule(5, false));
        judge(1, window(0).with("x"));

        judge(7, window(0));

        assertThat(alerts()).containsExactly("x PENDING");
    }

    @Test
    void aRowThatIsTrueOnlyAsEachWindowBeginsNeverOutlastsTheWait() {
        use(rule(20, false));

        for (int number = 1; number < 9; number++) {
            judge(10 * number + 1, window(number).with("x"));
            judge(10 * number + 3, window(number - 1).asFinal());
            judge(10 * number + 4, window(number));
            assertThat(alerts()).containsExactly("x PENDING");
        }
    }

    @Test
    void aRowThatIsTrueOnlyAsEachWindowBeginsDoesNotKeepAPageFromEnding() {
        use(rule(15, false));
        judge(1, window(0).with("x"));
        judge(17, window(1).with("x"));
        judge(31, window(3).with("x"));
        assertThat(alerts()).containsExactly("x FIRING");

        judge(33, window(2).asFinal());
        judge(34, window(0).asFinal().with("x"));
        judge(34, window(1).asFinal().with("x"));

        assertThat(alerts()).containsExactly("x PENDING");
        assertThat(state.alerts().getFirst().since()).isEqualTo(31_000);
    }

    @Test
    void theWaitDoesNotRunThroughWindowsThatAMissingSiteHasYetToFill() {
        use(rule(30, false));
        judge(1, window(0).with("x").with("burst"));
        for (int number = 1; number < 4; number++) {
            judge(10 * number + 13, window(number).complete("a").missing("b"));
        }

        judge(45, window(4).with("x").with("burst"));
        assertThat(alerts()).containsExactly("x PENDING", "burst PENDING");

        for (int number = 1; number < 4; number++) {
            judge(46, window(number).asFinal().with("x"));
        }
        assertThat(alerts()).containsExactly("x FIRING", "burst PENDING");
    }

    @Test
    void aWindowInDoubtCountsTowardsTheWaitOnlyOnceItIsSureAgain() {
        use(rule(25, false));
        judge(1, window(0).with("x"));
        judge(11, window(1).with("x"));
        judge(19, window(1).withUnlistedRows());
        judge(27, window(2).with("x"));
        assertThat(alerts()).containsExactly("x PENDING");

        judge(28, window(1).asFinal().with("x"));
        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void anIncidentThatTheOtherHubHasPagedForDoesNotShortenTheNextWait() {
        use(rule(15, false));
        returnedAt = 100_000;
        judge(101, window(10).with("x"));

        for (int number = 2; number < 6; number++) {
            judge(102, window(number).asFinal().with("x"));
        }

        assertThat(alerts()).containsExactly("x PENDING");
    }

    @Test
    void groupsThatWereOncePendingGiveWayToNewOnes() {
        use(rule(60, false));
        judge(13, window(0).asFinal().withMany(1_000, i -> row("old" + i, false)));
        judge(23, window(1).asFinal());

        judge(24, window(2).with("x").maybe("y"));

        assertThat(alerts()).containsExactly("x PENDING", "y UNDECIDED");
        assertThat(state.size()).isLessThanOrEqualTo(2_000);
    }

    @Test
    void anUpperLimitIsJudgedOnlyOnWindowsThatAreCompleteEverywhere() {
        use(rule(0, true));
        judge(1, window(0).with("x"));
        judge(13, window(0).complete("a").with("x"));
        judge(30, window(0).complete("a").missing("b").with("x"));
        assertThat(alerts()).isEmpty();

        judge(31, window(0).asFinal().with("x"));
        judge(32, window(1).complete("a").missing("b"));
        assertThat(alerts()).containsExactly("x FIRING");

        judge(33, window(1).asFinal());
        assertThat(alerts()).isEmpty();
    }

    @Test
    void aSiteThatSentRecordsAheadOfTheirWindowHoldsTheAlertAlthoughItWasNotHeardSince() {
        judge(11, window(1).with("x").missingWithRecords("b"));

        judge(33, window(2).complete("a").missing("b"));

        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void aRowThatIsTrueOfNoRecordsIsJudgedOnlyOnCompleteWindows() {
        judge(1, window(0).withoutRecords().with("x"));
        assertThat(alerts()).isEmpty();

        judge(13, window(0).withoutRecords().asFinal().with("x"));
        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void windowsThatEndedBeforeTheRuleWasAddedRaiseNothing() {
        use(new Rule("errors", rule.settings(), rule.shape(), rule.windows(), 25_000));

        judge(26, window(1).asFinal().with("old"));
        judge(26, window(2).with("x"));

        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void aHubThatWasAwayPagesOnlyForWhatIsStillGoingOnOrStillHeld() {
        returnedAt = 100_000;
        judge(101, window(5).asFinal().with("over").with("ongoing"));
        judge(101, window(3).asFinal().with("long over"));
        assertThat(alerts()).containsExactly("over PENDING", "ongoing PENDING");

        judge(102, window(10).with("ongoing").missing("b"));
        assertThat(alerts()).containsExactly("over PENDING", "ongoing FIRING");

        // Nothing has come from b since, so the other hub holds that page too.
        judge(113, window(10).complete("a").missing("b").with("ongoing"));
        assertThat(alerts()).containsExactly("over FIRING", "ongoing FIRING");
    }

    @Test
    void whatHappenedWhileBothHubsWereAwayIsPagedForLate() {
        returnedAt = 100_000;
        twinPresentSince = 90_000;

        judge(101, window(5).asFinal().with("x"));

        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void aHubThatWasAwayEndsOnlyThePagesThatNoLaterWindowHasBroughtBack() {
        judge(1, window(0).with("over").with("back"));
        returnedAt = 100_000;

        judge(101, window(5).asFinal());
        judge(101, window(6).complete("a").missing("b").with("back"));
        assertThat(alerts()).containsExactly("over FIRING", "back FIRING");

        judge(102, window(9).complete("a").missing("b"));
        assertThat(alerts()).containsExactly("back FIRING");
    }

    @Test
    void aMillionGroupsGiveTheFirstThousandAlertsAndTheNumberOfTheRest() {
        judge(1, window(0).maybe("doubt").with("d999999"));

        judge(2, window(0).withMany(1_000_000, i -> row("d" + i, false)));

        assertThat(alerts())
                .hasSize(1_000)
                .startsWith("d999999 FIRING", "d0 FIRING")
                .endsWith("d998 FIRING");
        assertThat(state.more()).isEqualTo(999_000);
        judge(11, window(1));
        assertThat(state.more()).isEqualTo(999_000);
        judge(23, window(1).asFinal().with("next"));
        assertThat(alerts()).containsExactly("next FIRING");
        assertThat(state.more()).isZero();
    }

    @Test
    void aFloodInEveryWindowKeepsTheMemoryBounded() {
        for (int number = 0; number < 20; number++) {
            String prefix = number + "-";
            judge(10 * number + 13, window(number).asFinal().withMany(1_500, i -> row(prefix + i, false)));
        }
        assertThat(state.size()).isEqualTo(2_000);

        judge(213, window(20).asFinal());
        judge(214, window(3).asFinal().with("3-1"));
        assertThat(alerts()).isEmpty();
    }

    @Test
    void longValuesAreCutAndStayApart() {
        judge(1, window(0).with("\ud83d\ude00".repeat(5_000) + "a").with("\ud83d\ude00".repeat(5_000) + "b"));

        assertThat(state.alerts())
                .extracting(alert -> alert.labels().get("domain"))
                .doesNotHaveDuplicates()
                .hasSize(2)
                .allMatch(text -> text.length() <= LabelSanitizer.MAX_VALUE_LENGTH
                        && text.matches("(\ud83d\ude00)+…[0-9a-f]{16}"));
    }

    @Test
    void afterARestartAlertsAreStillHeldAndResolvedOnesStayResolved() {
        judge(1, window(0).with("gone").missing("b"));
        judge(11, window(1).with("x"));
        judge(23, window(1).complete("a").with("x"));

        state = new RuleState(
                rule, StoredRuleState.read(new ByteReader(state.toStored().toBytes())), _ -> Optional.of(rule));

        judge(40, window(0).complete("a").missing("b").with("gone"));
        judge(43, window(3).complete("a").missing("b"));
        assertThat(alerts()).containsExactly("x FIRING");
    }

    @Test
    void afterARestartTheWaitCountsNoSlidingWindowThatWasStillOpen() {
        use(new Rule("errors", rule(20, false).settings(), rule.shape(), new WindowSeries(60_000, 10_000, 0), 0));
        for (int open = 0; open < 6; open++) {
            judge(1, window(open).with("x"));
        }

        state = new RuleState(rule, state.toStored(), _ -> Optional.of(rule));
        judge(45, window(3).asFinal());

        assertThat(alerts()).doesNotContain("x FIRING");
    }

    @Test
    void rowsWithEqualLabelsHaveAnAlertEachAndTheSureOnesComeFirst() {
        judge(1, window(0).maybe("x").with("x").with("y").with("x"));
        assertThat(numberedAlerts()).containsExactly("x FIRING", "y FIRING", "x2 FIRING", "x3 UNDECIDED");

        state = new RuleState(
                rule, StoredRuleState.read(new ByteReader(state.toStored().toBytes())), _ -> Optional.of(rule));
        judge(23, window(1).asFinal().maybe("x").with("x"));
        assertThat(numberedAlerts()).containsExactly("x FIRING", "x2 FIRING");

        judge(33, window(2).asFinal().with("x"));
        assertThat(numberedAlerts()).containsExactly("x FIRING");
    }

    @Test
    void theyAreCountedOnceInAnAnswerThatIsReadTwice() {
        judge(
                1,
                window(0)
                        .withMany(
                                9_000,
                                row -> row % 8_000 == 0
                                        ? MadeUpAnswer.row("x", false)
                                        : MadeUpAnswer.row("d" + row, true)));

        assertThat(numberedAlerts())
                .filteredOn(alert -> alert.startsWith("x"))
                .containsExactly("x FIRING", "x2 FIRING");
    }

    @Test
    void theyGiveWayToTheFirstRowOfAnyOtherGroup() {
        judge(1, window(0).withMany(1_500, row -> MadeUpAnswer.row(row == 1_499 ? "y" : "x", false)));
        judge(
                2,
                window(0)
                        .withMany(1_501, row -> MadeUpAnswer.row(row < 1_499 ? "x" : row == 1_499 ? "y" : "z", false)));

        assertThat(numberedAlerts()).hasSize(RuleState.MAX_ALERTS).contains("x FIRING", "y FIRING", "z FIRING");
    }

    @Test
    void theLastWindowBeforeAReturnRevivesNoPageIfItComesAfterTheNextHasEnded() {
        returnedAt = 98_000;

        judge(106, window(8).asFinal().with("over").with("lasting"));
        assertThat(alerts()).doesNotContain("over FIRING");

        judge(106, window(9).asFinal().with("lasting"));
        assertThat(alerts()).containsExactly("lasting FIRING");
    }

    private List<String> numberedAlerts() {
        return state.alerts().stream()
                .map(alert ->
                        alert.labels().get("domain") + alert.labels().getOrDefault("row", "") + " " + alert.state())
                .toList();
    }

    private void use(Rule other) {
        rule = other;
        state = new RuleState(other);
    }

    private void judge(int second, MadeUpAnswer answer) {
        state.judge(
                state.rule(),
                answer.build(),
                new RuleEvaluationContext(
                        1_000L * second,
                        returnedAt,
                        twinPresentSince,
                        new FleetFacts(Map.of(), heardAt, SiteShares.UNKNOWN, Map.of()),
                        false,
                        false),
                RuleState.MAX_ALERTS);
    }

    private List<String> alerts() {
        return state.alerts().stream()
                .map(alert -> alert.labels().get("domain") + " " + alert.state())
                .toList();
    }

    private static Rule rule(int forSeconds, boolean hasUpperLimit) {
        var settings = new AlertRule(1_000L * forSeconds, new TreeMap<>(Map.of("severity", "page")));
        return new Rule(
                "errors",
                settings,
                new AnswerFeed.Shape(List.of("domain"), hasUpperLimit, Map.of()),
                new WindowSeries(MadeUpAnswer.WINDOW_MILLIS, MadeUpAnswer.WINDOW_MILLIS, 0),
                0);
    }
}
