package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skycube.wire.LogHistory.Folders;

class FolderOriginTest {
    @ParameterizedTest
    @CsvSource({
        "COPY, COPY, OWN, COPIED",
        "COPY, EMPTY, EMPTY, COPIED",
        "EMPTY, COPY, EMPTY, COPIED",
        "UNPROVED, UNPROVED, UNPROVED, MAYBE_OLD",
        "UNPROVED, UNPROVED, COPY, MAYBE_OLD",
        "UNPROVED, EMPTY, EMPTY, MAYBE_OLD",
        "OWN, OWN, COPY, OWN",
        "EMPTY, EMPTY, EMPTY, OWN"
    })
    void aSiteKnowsItsFoldersToBeCopiesOnlyIfTwoAreSurelyNotItsOwn(
            FolderOrigin leader, FolderOrigin second, FolderOrigin third, Folders expected) {
        assertThat(FolderOrigin.ofSite(List.of(leader, second, third))).isEqualTo(expected);
    }
}
