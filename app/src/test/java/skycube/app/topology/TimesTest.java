package skycube.app.topology;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    @ParameterizedTest
    @ValueSource(strings = {"+999999999-01-01T00:00:00Z", "-999999999-01-01T00:00:00Z"})
    void aTimeBeyondAllMillisecondsIsInvalid(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Times.instant(text));
    }
}
