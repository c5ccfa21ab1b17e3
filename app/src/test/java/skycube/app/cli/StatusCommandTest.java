package skycube.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
    @Test
    void theNotesNameTheSiteAndTheSpanOfFinalsThatMayDifferOrAreHeld() throws Exception {
        String notes = StatusCommand.notes(new ObjectMapper().readTree("""
                {"warnings": [], "sites": [
                  {"site": "fra", "finals_may_differ": {"from": 60000, "to": 120000}, "finals_held_after": null},
                  {"site": "gru", "finals_may_differ": null, "finals_held_after": 180000},
                  {"site": "syd", "finals_may_differ": null, "finals_held_after": null}]}"""));

        assertThat(notes)
                .contains("the log of fra", "between 1970-01-01T00:01:00Z and 1970-01-01T00:02:00Z")
                .contains("the site gru", "after 1970-01-01T00:03:00Z stay open")
                .doesNotContain("syd");
    }

    @Test
    void theNotesSayWhatIsKeptForWhom() throws Exception {
        String notes = StatusCommand.notes(new ObjectMapper().readTree("""
                {"warnings": [], "sites": [
                  {"site": "fra", "keeps": "totals", "keeps_for": ["syd"]},
                  {"site": "gru", "keeps": "totals", "keeps_for": ["syd"]},
                  {"site": "nrt", "keeps": null, "keeps_for": []},
                  {"site": "syd", "keeps": "records", "keeps_for": ["syd"]}]}"""));

        assertThat(notes)
                .contains("totals are kept beyond their retention for syd, at fra, gru.")
                .contains("records are kept beyond their retention for syd, at syd.")
                .doesNotContain("nrt");
    }
}
