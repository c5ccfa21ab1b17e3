package skycube.outer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartAnswerSourceTest {
    /** Times are seconds, and the present is 1,000. */
    @ParameterizedTest
    @CsvSource({"995, 2, 995", "900, 2, 985", "935, 60, 935", "800, 60, 930"})
    void aQuestionEndsAtTheSealUnlessThatIsHeldBackBeyondTheLateness(long sealed, long lateness, long end) {
        assertThat(PartAnswerSource.endOfQuestion(sealed * 1_000, 1_000_000, lateness * 1_000))
                .isEqualTo(end * 1_000);
    }
}
