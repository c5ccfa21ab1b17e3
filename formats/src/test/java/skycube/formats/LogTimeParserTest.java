package skycube.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTimeParserTest {
    @ParameterizedTest
    @ValueSource(strings = {"dd/MMM/yyyy:HH:mm:ss Z", "yyyy-MM-dd'T'HH:mm:ss.SSSSSSSSSXXX", "yyyy/MM/dd HH:mm:ss,S Z"})
    void itReadsWhatTheJdkWritesAsTheJdkDoes(String pattern) {
        var format = DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH);
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            String text = format.format(Instant.ofEpochSecond(random.nextLong(4_000_000_000L), random.nextInt(1 << 30))
                    .atOffset(ZoneOffset.ofTotalSeconds(1_800 * random.nextInt(-24, 25))));
            Instant expected = format.parse(text, Instant::from);

            assertThat(Instant.EPOCH.plusNanos(LogTimeParser.nanosOf(text, null)))
                    .as(text)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "31/Apr/2027:10:00:00 +0000",
                "01/Mai/2027:10:00:00 +0000",
                "2027-02-29T10:00:00Z",
                "2027-01-04T24:00:00Z"
            })
    void aTimeThatDoesNotExistIsRefused(String text) {
        assertThat(LogTimeParser.millisOf(text)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-10-25T00:30:00Z", "2026-10-25T01:30:00Z"})
    void aLocalTimeThatComesTwiceIsReadAsTheOneThatHasJustPassed(Instant written) {
        long nanos = LogTimeParser.nanosOf(
                "25/Oct/2026:02:30:00", ZoneId.of("Europe/Berlin"), () -> written.plusSeconds(900));

        assertThat(Instant.EPOCH.plusNanos(nanos)).isEqualTo(written);
    }
}
