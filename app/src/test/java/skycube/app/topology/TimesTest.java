package skycube.app.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    @ParameterizedTest
    @ValueSource(strings = {"+999999999-01-01T00:00:00Z", "-999999999-01-01T00:00:00Z"})
    void aTimeBeyondAllMillisecondsIsInvalid(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Times.instant(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"400d", "2d", "24h", "25h", "90s"})
    void aDurationIsEchoedAsItIsUsuallyWritten(String text) {
        assertThat(Times.durationText(Times.duration(text))).isEqualTo(text);
    }
}
