package skycube.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Rfc3339Test {
    @Test
    void anyTimeInAnyZoneIsWhatJavaTimeSays() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 50_000; round++) {
            int nanos = random.nextInt(1_000_000_000) / (int) Math.pow(10, random.nextInt(10));
            var instant = Instant.ofEpochSecond(random.nextLong(-4_000_000_000L, 20_000_000_000L), nanos);
            var zone = ZoneOffset.ofTotalSeconds(60 * random.nextInt(-1_000, 1_000));

            assertThat(parse(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(instant.atOffset(zone))))
                    .isEqualTo(instant.toEpochMilli());
        }
    }

    @Test
    void aLeapSecondCountsAsTheOneBeforeIt() {
        assertThat(parse("2016-12-31 23:59:60.5z")).isEqualTo(parse("2016-12-31T23:59:59.500Z"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "2027-01-04",
                "2027-01-04T17:00:00",
                "2027-01-04T17:00Z",
                "2027-02-29T17:00:00Z",
                "2027-13-01T17:00:00Z",
                "2027-01-00T17:00:00Z",
                "2027-01-04T24:00:00Z",
                "2027-01-04T17:60:00Z",
                "2027-01-04T17:00:61Z",
                "2027-01-04T17:00:00.Z",
                "2027-01-04T17:00:00.5",
                "2027-01-04T17:00:00+0100",
                "2027-01-04T17:00:00+24:00",
                "2027-01-04T17:00:00Z ",
                "2027/01/04T17:00:00Z",
                "2027-01-04_17:00:00Z"
            })
    void anythingElseIsInvalid(String text) {
        assertThat(parse(text)).isEqualTo(Rfc3339.INVALID);
    }

    private static long parse(String text) {
        return Rfc3339.parse(text.getBytes(UTF_8), 0, text.length());
    }
}
