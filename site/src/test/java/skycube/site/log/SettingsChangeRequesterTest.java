package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skycube.cube.Now;
import skycube.site.log.state.SiteSettings;
import skycube.site.log.state.SiteSettings.Key;
import skycube.wire.SettingHistory;

class SettingsChangeRequesterTest {
    private static final SiteSettings USUAL = SiteSettings.INITIAL;
    private static final SiteSettings SHORT = USUAL.with(new SiteSettings(Map.of(Key.RECORDS, 20_000L)));
    private static final SiteSettings LENIENT = USUAL.with(new SiteSettings(Map.of(Key.LATENESS, 30_000L)));

    @TempDir
    Path folder;

    private SiteSettings inForce = USUAL;
    private SettingHistory history = SettingHistory.EMPTY;
    private boolean hasLeader = true;

    @Test
    void aFileAsksOnlyForWhatChangedInIt() {
        run(USUAL);
        change(LENIENT);
        run(SHORT);

        assertThat(inForce.millis()).containsEntry(Key.RECORDS, 20_000L).containsEntry(Key.LATENESS, 30_000L);
    }

    @Test
    void anUnchangedFileDoesNotUndoAnotherNodesChange() {
        run(USUAL);
        run(SHORT);
        change(USUAL);
        run(SHORT);

        assertThat(inForce).isEqualTo(USUAL);
    }

    @Test
    void anEmptiedFolderAsksForNothingNowOrAtTheNextStart() {
        run(SHORT);
        run(SHORT);

        assertThat(inForce).isEqualTo(USUAL);
    }

    @Test
    void aRequestThatWasNotCommittedIsMadeAgainAtTheNextStart() {
        run(USUAL);
        hasLeader = false;
        run(SHORT);
        hasLeader = true;
        run(SHORT);

        assertThat(inForce).isEqualTo(SHORT);
    }

    @Test
    void aGrantedRequestIsNotRepeatedWhenTheSiteChangesAgain() {
        run(USUAL);
        SettingsChangeRequester running = run(SHORT);
        change(USUAL);
        running.poll(inForce, history, new Now(60_000, 0));

        assertThat(inForce).isEqualTo(USUAL);
    }

    @Test
    void aDamagedRecordOfTheLastRunAsksForNothing() throws IOException {
        run(USUAL);
        byte[] bytes = Files.readAllBytes(folder.resolve("settings"));
        bytes[4] ^= 1;
        Files.write(folder.resolve("settings"), bytes);
        run(SHORT);

        assertThat(inForce).isEqualTo(USUAL);
    }

    @Test
    void aNodeThatMissedTwoChangesDoesNotAskForTheFirst() {
        SiteSettings newest = USUAL.with(new SiteSettings(Map.of(Key.RECORDS, 90_000L)));
        run(USUAL);
        change(SHORT);
        change(newest);
        run(SHORT);
        run(SHORT);

        assertThat(inForce).isEqualTo(newest);
    }

    @Test
    void aNodeThatMissedAChangeAndItsReversalDoesNotAskForTheChange() {
        run(USUAL);
        change(SHORT);
        change(USUAL);
        run(SHORT);

        assertThat(inForce).isEqualTo(USUAL);
    }

    @Test
    void aNodeThatHasStartedWithTheNewestFileCanGoBackToAnEarlierValueThatDeletesNothing() {
        run(USUAL);
        change(LENIENT);
        change(USUAL);
        run(USUAL);
        run(LENIENT);
        assertThat(inForce).isEqualTo(LENIENT);

        run(USUAL);
        assertThat(inForce).isEqualTo(USUAL);

        run(SHORT);
        run(USUAL);
        assertThat(inForce).isEqualTo(USUAL);
    }

    @ParameterizedTest
    @EnumSource(names = {"RECORDS", "MINUTES", "HOURS"})
    void anOlderFileNeverShortensARetentionButANewValueDoes(Key retention) {
        SiteSettings older = USUAL.with(new SiteSettings(Map.of(retention, 20_000L)));
        SiteSettings edited = USUAL.with(new SiteSettings(Map.of(retention, 21_000L)));
        run(USUAL);
        run(older);
        run(USUAL);

        run(older);
        run(older);
        assertThat(inForce).isEqualTo(USUAL);

        run(edited);
        assertThat(inForce).isEqualTo(edited);
    }

    private void change(SiteSettings next) {
        history = history.after(inForce.byName(), next.byName());
        inForce = next;
    }

    private SettingsChangeRequester run(SiteSettings topology) {
        var request = new SettingsChangeRequester(folder.resolve("settings"), topology, changes -> {
            change(hasLeader ? inForce.with(changes) : inForce);
            return CompletableFuture.completedFuture(null);
        });
        for (long millis = 0; millis < 300; millis += 100) {
            request.poll(inForce, history, new Now(millis, 0));
        }
        return request;
    }
}
