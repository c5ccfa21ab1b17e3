package skycube.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import skycube.app.http.Json;

class AnswerTextTest {
    @Test
    void aQuestionAboutStoredAnswersShowsItsTimesAndNamesNoSpan() throws IOException {
        String table = AnswerText.of(Json.MAPPER.readTree("""
                {"revision": "no-records", "final": true, "exact": true, "sites": {}, "columns": ["t", "n"],
                 "column_types": ["TIMESTAMP", "BIGINT"], "rows": [{"t": 60000, "n": 60000}], "row_count": 1}"""));

        assertThat(table).startsWith("final; no site was asked").containsPattern("1970-01-01T00:01:00Z +60000");
    }

    @Test
    void aWindowThatBeganBeforeASiteKeptAColumnMayLackRecords() throws IOException {
        var answer = Json.MAPPER.readTree("""
                {"final": true, "window": {"start": 60000, "end": 120000}, "sites": {
                 "ams": {"complete": true, "kept_from": {"country": 60000}},
                 "fra": {"complete": true, "kept_from": {"pop": 1, "country": 60001}}}}""");

        assertThat(AnswerText.mayLackRecords(answer)).isTrue();
        assertThat(AnswerText.headline(answer)).endsWith("2 complete; COLUMN ADDED LATER at fra");
    }

    @Test
    void aTableRoundsFractionsAndKeepsEveryDigitOfAWholePart() throws IOException {
        String table = AnswerText.of(Json.MAPPER.readTree("""
                {"window": {"start": 0, "end": 5000}, "final": false, "exact": false, "sites": {}, "columns": ["kb"],
                 "rows": [{"kb": 123456789.0}, {"kb": 7654321.25}, {"kb": 0.123456789},
                          {"kb": 1234567.5, "_bounds": {"kb": [1234567.25, 1234567.75]}}],
                 "row_count": 4}"""));

        assertThat(table.lines().skip(2).map(String::strip))
                .containsSubsequence("123456789", "7654321", "0.123457", "1234567..1234568");
    }
}
