package skycube.app.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import skycube.cube.Schema;

class AddedFieldsWaitTest {
    private Optional<Schema> inLog = Optional.empty();
    private long millis = 60_000;
    private final AddedFieldsWait wait = new AddedFieldsWait(Optional.of(Schema.CDN), () -> inLog, () -> millis);

    @Test
    void itEndsWhenTheLogHasAFleetWithTheFieldsOfTheHub() {
        assertThat(wait.isOver()).isFalse();
        inLog = Optional.of(new Schema("requests", Schema.CDN.fields().subList(0, 2), List.of()));
        assertThat(wait.isOver()).isFalse();
        inLog = Optional.of(Schema.CDN);
        assertThat(wait.isOver()).isTrue();
    }

    @Test
    void aSiteThatHearsNoMoreOfTheHubsGoesOnWithoutThem() {
        assertThat(wait.isOver()).isFalse();
        millis += AddedFieldsWait.LIMIT_MILLIS - 1;
        assertThat(wait.isOver()).isFalse();
        millis++;
        assertThat(wait.isOver()).isTrue();
    }
}
