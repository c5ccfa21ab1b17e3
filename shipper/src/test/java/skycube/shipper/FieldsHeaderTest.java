package skycube.shipper;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.FileOperations;
import skycube.formats.FormatResolver;
import skycube.shipper.files.Compression;

class FieldsHeaderTest extends ShippingFixture {
    @Test
    void aHeaderThatAnEarlierStartReadStillNamesTheColumns() throws Exception {
        Files.writeString(log, "#Version: 1.0\n#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem\n");
        for (int start = 0; start < 3; start++) {
            for (int line = 0; line < 2_000; line++) {
                Files.writeString(log, "2027-01-04\t17:00:0%d\t200\t%d\ta.b\t/x\n".formatted(start, line), APPEND);
            }
            format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());

            assertThat(ship()).isEmpty();
        }
        assertThat(site.records()).hasSize(6_000);
    }

    @Test
    void aHeaderOutlastsItsFileAndARestart() throws Exception {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        Files.writeString(
                log,
                "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem\n2027-01-04\t17:00:00\t200\t512\ta.b\t/0\n");
        ship();
        Files.delete(log);
        Files.writeString(log, "2027-01-04\t17:00:01\t200\t512\ta.b\t/1\n");
        format = format.fresh();

        assertThat(ship()).isEmpty();

        assertThat(site.records()).hasSize(2);
    }

    @Test
    void aNewerFilesHeaderDoesNotNameTheColumnsOfAnOlderOne() throws Exception {
        Path own = Files.writeString(
                home.resolve("own.format"),
                "like = cloudfront\nlayout = tabs date time sc-status sc-bytes x-host-header cs-uri-stem");
        format = FormatResolver.of(own.toString(), Optional.empty(), Map.of());
        Files.writeString(log, "2027-01-04\t17:00:00\t200\t512\ta.b\t/0\n");
        ship();
        Files.writeString(Files.move(log, rotated(1)), "2027-01-04\t17:00:01\t200\t512\ta.b\t/1\n", APPEND);
        Files.writeString(
                log,
                "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem\n2027-01-04\t17:00:02\t512\t200\ta.b\t/2\n");

        ship();

        assertThat(site.records()).hasSize(3).allMatch(record -> record.contains("\"status\":200,\"bytes\":512"));
    }

    @Test
    void aLateLineInAnOlderFileNeitherTakesNorUndoesANewerHeader() throws Exception {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        Files.writeString(
                log,
                "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem\n2027-01-04\t17:00:00\t200\t512\ta.b\t/0\n");
        ship();
        Files.delete(log);
        Files.writeString(log, "2027-01-04\t17:00:01\t200\t512\ta.b\t/1\n");
        ship();
        Files.move(log, rotated(1));
        Files.writeString(
                log,
                "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem\n2027-01-04\t17:00:02\t512\t200\ta.b\t/2\n");
        ship();
        Files.writeString(rotated(1), "2027-01-04\t17:00:02\t200\t512\ta.b\t/3\n", APPEND);
        ship();
        Files.delete(log);
        Files.writeString(log, "2027-01-04\t17:00:04\t512\t200\ta.b\t/4\n");
        ship();

        assertThat(site.records()).hasSize(5).allMatch(record -> record.contains("\"status\":200,\"bytes\":512"));
    }

    @Test
    void keptLinesGetAHeaderThatTheWrongFormatSkipped() throws Exception {
        Files.writeString(
                log,
                "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem\n2027-01-04\t17:00:00\t200\t512\ta.b\t/x\n");
        for (String mistake : List.of("skip = #", "")) {
            Path file = Files.writeString(home.resolve("own.format"), "like = cloudfront\n" + mistake);
            format = FormatResolver.of(file.toString(), Optional.empty(), Map.of());
            ship();
        }

        assertThat(site.records()).as("saved lines").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linesThatAnotherFormatKeptAreReadByTheirOwnFilesHeaderOrNotAtAll(boolean isGone) throws Exception {
        String names = "date time sc-status sc-bytes x-host-header cs-uri-stem";
        Files.writeString(log, "#Fields: " + names + "\n2027-01-04\t17:00:00\t200\t512\ta.b\t/0\n");
        ship();
        FileTools.compress(Files.move(log, isGone ? home.resolve("elsewhere") : rotated(1)), Compression.GZIP);
        Files.writeString(
                log,
                "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem\n2027-01-04\t17:00:01\t512\t200\ta.b\t/1\n");
        ship();
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());

        ship();

        assertThat(site.records()).hasSize(isGone ? 1 : 2);
        for (Path kept : FileOperations.list(state.resolve("rejected"))) {
            assertThat(kept).content().contains("#Fields line is unknown");
            Files.writeString(kept, Files.readString(kept).replace("#Fields: ?", "#Fields: " + names));
        }
        resendsRejected = true;
        ship();
        assertThat(site.records()).hasSize(2).allMatch(record -> record.contains("\"status\":200,\"bytes\":512"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " cs(Referer)"})
    void aTabAtTheEndMayStandBeforeAnEmptyFieldOrAfterTheLast(String lastName) throws Exception {
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
        Files.writeString(
                log,
                "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem%s\n2027-01-04\t17:00:00\t200\t512\ta.b\t/x\t\n"
                        .formatted(lastName));

        ship();

        assertThat(site.records()).hasSize(1);
    }

    @Test
    void aHeaderThatTheFormatSkipsNamesNoColumn() throws Exception {
        Path own = Files.writeString(
                home.resolve("own.format"),
                "like = cloudfront\nskip = #\nlayout = tabs date time sc-status sc-bytes x-host-header cs-uri-stem");
        format = FormatResolver.of(own.toString(), Optional.empty(), Map.of());
        Files.writeString(log, "#Fields: a b c d e f\n2027-01-04\t17:00:00\t200\t512\ta.b\t/x\n");

        ship();

        assertThat(site.records()).singleElement().asString().contains("\"status\":200,\"bytes\":512");
    }

    @Test
    void keptLinesWithoutAHeaderAreReadByTheMendedLayout() throws Exception {
        Files.writeString(log, "2027-01-04\t17:00:00\t200\t512\ta.b\t/x\n");
        for (String names : List.of("x-host-header sc-bytes sc-status", "sc-status sc-bytes x-host-header")) {
            Path file = Files.writeString(
                    home.resolve("own.format"), "like = cloudfront\nlayout = tabs date time " + names + " cs-uri-stem");
            format = FormatResolver.of(file.toString(), Optional.empty(), Map.of());
            ship();
        }

        assertThat(site.records()).singleElement().asString().contains("\"status\":200,\"bytes\":512");
    }

    @Test
    void logsWithAsManyColumnsInAnotherOrderAreEachReadByTheirOwnHeaderAlsoAmongKeptLines() throws Exception {
        Path other = log.resolveSibling("other.log");
        arguments = List.of(log, other);
        Files.writeString(log, "#Fields: date time sc-status sc-bytes x-host-header cs-uri-stem\n");
        Files.writeString(other, "#Fields: date time sc-bytes sc-status x-host-header cs-uri-stem\n");
        site.rejects = line -> line.contains("/0");
        for (int start = 0; start < 3; start++) {
            Files.writeString(log, "2027-01-04\t17:00:0%1$d\t200\t512\ta.b\t/%1$d\n".formatted(start), APPEND);
            Files.writeString(other, "2027-01-04\t17:00:0%1$d\t512\t200\tc.d\t/%1$d\n".formatted(start), APPEND);
            format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());
            ship();
        }
        Files.delete(log);
        Files.delete(other);
        site.rejects = _ -> false;
        resendsRejected = true;
        format = FormatResolver.of("cloudfront", Optional.empty(), Map.of());

        ship();

        assertThat(site.records()).hasSize(6).allMatch(record -> record.contains("\"status\":200,\"bytes\":512"));
    }
}
