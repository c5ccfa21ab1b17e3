package skycube.lab.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.lab.witness.SiteModel.Evidence;
import skycube.lab.witness.SiteModel.Node;
import skycube.testing.Slow;

/**
 * Can the hubs prove two rebooted disks current? This searches every state of each {@link Design}, and holds the
 * counter-examples that {@code journal/decisions/witness.md} rests on.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WitnessTest {
    /** A power cut after which the two nodes that return lack a batch that has a receipt. */
    private record Gap(String history, Evidence evidence) {}

    private final Map<Design, Map<SiteModel, String>> searched = new EnumMap<>(Design.class);

    @ParameterizedTest
    @CsvSource(textBlock = """
            # design,                 keeps receipts, saves while cut off, resumes
            ALWAYS_WAIT,              true,           true,                false
            TRUST_TWO_DISKS,          false,          true,                true
            POSITION,                 false,          true,                true
            IN_SYNC_SET,              true,           false,               true
            IN_SYNC_SET_KEPT_LOCALLY, false,          true,                true
            LEASE,                    true,           false,               false
            """)
    void noDesignHasAllThreeProperties(Design design, boolean keepsReceipts, boolean saves, boolean resumes) {
        assertThat(shortestLoss(design).isEmpty()).isEqualTo(keepsReceipts);
        assertThat(shortestStall(design).isEmpty()).isEqualTo(saves);
        assertThat(design.resumes(plainPowerCut(design, true))).isEqualTo(resumes);
    }

    @Test
    void aPositionAtTheHubsTrailsTheReceipts() {
        assertThat(shortestLoss(Design.POSITION))
                .hasValue("a snapshot of A; a receipt without B; power cut; C stays dead; the snapshot is restored");
    }

    @Test
    void aRollbackErasesTheNoteThatANodeWasLeftOut() {
        assertThat(shortestLoss(Design.IN_SYNC_SET_KEPT_LOCALLY))
                .hasValue("the link is cut; a snapshot of A; B is left out; a receipt without B; power cut;"
                        + " C stays dead; the snapshot is restored");
    }

    @ParameterizedTest
    @EnumSource(names = {"IN_SYNC_SET", "LEASE"})
    void aSafeWitnessStopsASiteThatIsCutOffWhenOneNodeFails(Design design) {
        assertThat(shortestStall(design)).hasValue("the link is cut; A stops");
    }

    @Test
    void aLeaseHelpsOnlyIfThePowerReturnsBeforeItEnds() {
        assertThat(Design.LEASE.resumes(plainPowerCut(Design.LEASE, false))).isTrue();
    }

    /** The evidence is the same in both cases, so no cleverer rule for resuming would help. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "IN_SYNC_SET")
    void ifASiteCanEverSaveAloneWithTwoNodesAPlainPowerCutLooksLikeALoss(Design design) {
        assertThat(gaps(design, true)).map(Gap::evidence).contains(plainPowerCut(design, true));
    }

    @ParameterizedTest
    @EnumSource
    @Slow
    void withoutARollbackTwoDisksHoldEveryReceipt(Design design) {
        assertThat(gaps(design, false)).isEmpty();
    }

    /** The site is healthy, and the hubs know all that it has. */
    private static Evidence plainPowerCut(Design design, boolean outlastsLease) {
        return SiteModel.healthy(design)
                .successors()
                .get("a receipt from all three")
                .successors()
                .get("the site reports")
                .afterPowerCut(Node.A, false, outlastsLease);
    }

    private Optional<String> shortestLoss(Design design) {
        return gaps(design, true).stream()
                .filter(gap -> design.resumes(gap.evidence()))
                .map(Gap::history)
                .findFirst();
    }

    private Optional<String> shortestStall(Design design) {
        Predicate<SiteModel> stalls = state ->
                state.down().filter(node -> !state.canSaveWithout(node)).isPresent();
        return histories(design).entrySet().stream()
                .filter(reached -> stalls.test(reached.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    private List<Gap> gaps(Design design, boolean isRolledBack) {
        var gaps = new ArrayList<Gap>();
        histories(design).forEach((state, history) -> {
            for (Node dead : Node.values()) {
                for (boolean outlastsLease : List.of(false, true)) {
                    Evidence evidence = state.afterPowerCut(dead, isRolledBack, outlastsLease);
                    if (evidence.entries() < state.receipts()) {
                        String ending = "; power cut; %s stays dead%s"
                                .formatted(dead, isRolledBack ? "; the snapshot is restored" : "");
                        gaps.add(new Gap(history + ending, evidence));
                    }
                }
            }
        });
        return gaps;
    }

    private Map<SiteModel, String> histories(Design design) {
        return searched.computeIfAbsent(design, WitnessTest::search);
    }

    /** Returns every state that can be reached, with a shortest history of it, the shortest first. */
    private static Map<SiteModel, String> search(Design design) {
        var histories = new LinkedHashMap<>(Map.of(SiteModel.healthy(design), ""));
        var queue = new ArrayDeque<>(histories.keySet());
        while (!queue.isEmpty()) {
            SiteModel state = queue.remove();
            String before = histories.get(state);
            state.successors().forEach((event, next) -> {
                if (histories.putIfAbsent(next, before.isEmpty() ? event : before + "; " + event) == null) {
                    queue.add(next);
                }
            });
        }
        return histories;
    }
}
