package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skycube.cube.Series;

final class CatalogTest {
    @Test
    void copiesAgreeWhateverTheOrderAndLookBacksDoNotPileUp() {
        var news = new ArrayList<Definition>();
        for (int i = 0; i < 3_000; i++) {
            var definition = new Definition(
                    i * 7_919L,
                    i % 100 == 0 ? "query" + i : Definition.LOOK_BACK,
                    "sql",
                    new Series(5_000, 5_000, 0),
                    5_000,
                    false,
                    "",
                    i,
                    false);
            news.addAll(i % 200 == 0 ? List.of(definition) : List.of(definition, definition.tombstone()));
        }
        Catalog atOnce = Catalog.EMPTY.with(news);
        Collections.shuffle(news, new SplittableRandom(1));
        Catalog piecemeal = Catalog.EMPTY;
        for (int from = 0; from < news.size(); from += 50) {
            piecemeal = piecemeal.with(news.subList(from, Math.min(news.size(), from + 50)));
        }

        assertThat(piecemeal.all()).isEqualTo(atOnce.all()).hasSize(1_030);
        assertThat(piecemeal.digest()).isEqualTo(atOnce.digest());
        assertThat(atOnce.live()).hasSize(15);
        assertThat(atOnce.with(news)).isSameAs(atOnce);
    }
}
