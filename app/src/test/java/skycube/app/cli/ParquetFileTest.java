package skycube.app.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.app.http.Json;

class ParquetFileTest {
    @ParameterizedTest
    @CsvSource({
        "-99999999999999999999999999999999999999, 'DECIMAL(38,0)'",
        "100000000000000000000000000000000000001, VARCHAR",
        "-170141183460469231731687303715884105727, VARCHAR"
    })
    void anIntegerKeepsAllItsDigits(BigInteger integer, String type, @TempDir Path folder)
            throws IOException, SQLException {
        Path path = folder.resolve("q.parquet");
        try (var file = new ParquetFile(folder, "q")) {
            file.add(Json.object().put("n", 7));
            file.add(Json.object().put("n", integer));
            file.publishAs(path);
        }

        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var query = duckDb.prepareStatement(
                        "SELECT any_value(typeof(n)), string_agg(n, ' ') FROM read_parquet(?)")) {
            query.setString(1, path.toString());
            try (var row = query.executeQuery()) {
                assertThat(row.next()).isTrue();
                assertThat(row.getString(1)).isEqualTo(type);
                assertThat(row.getString(2)).isEqualTo("7 " + integer);
            }
        }
    }

    @Test
    void columnsThatDifferOnlyInCaseAreRefusedByName(@TempDir Path folder) throws IOException {
        try (var file = new ParquetFile(folder, "q")) {
            file.add(Json.object().put("window_start", 1).put("Window_Start", 2));

            assertThatThrownBy(() -> file.publishAs(folder.resolve("q.parquet")))
                    .hasMessageContaining("both the columns window_start and Window_Start");
        }
    }
}
