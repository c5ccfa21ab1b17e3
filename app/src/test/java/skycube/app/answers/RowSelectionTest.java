package skycube.app.answers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skycube.sql.Row;

class RowSelectionTest {
    @Test
    void aNumberIsFoundByItsValueHoweverThatIsWritten() {
        assertThat(foundBy("49929")).containsExactly(49929.0, 49929L);
        assertThat(foundBy("49,929")).containsExactly(49929.0, 49929L, "a49,929");
        assertThat(foundBy("12000000")).containsExactly(1.2e7);
        assertThat(foundBy("0.0001")).containsExactly(1e-4);
    }

    @Test
    void anotherNumberIsNotFoundHoweverNearOrLargeItIs() {
        assertThat(Stream.of("4992", "4,9929", "9007199254740992", "1e999999999")
                        .flatMap(search -> foundBy(search).stream()))
                .isEmpty();
    }

    private static List<Object> foundBy(String search) {
        return Stream.<Object>of(49929.0, 49929L, "a49,929", 1.2e7, 1e-4, 9007199254740993L)
                .filter(value -> new RowSelection("", false, search)
                        .filter()
                        .test(new Row(List.of(new Row.Exact(value)), false)))
                .toList();
    }
}
