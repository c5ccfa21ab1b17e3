package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.CorruptException;
import skycube.cube.Series;

final class CatalogTest {
    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1_500, Long.MAX_VALUE - 2_999})
    void copiesAgreeWhateverTheOrderAndDeletionsDoNotPileUp(long firstId) {
        var news = new ArrayList<Catalog.Entry>();
        for (int i = 0; i < 3_000; i++) {
            Definition definition = definition(firstId + i, "sql");
            news.add(definition);
            if (i % 200 != 0) {
                news.add(definition.tombstone(definition.name(), i));
            }
            if (i % 100 != 0) {
                news.add(DeletedIds.of(definition));
            }
        }
        Catalog atOnce = Catalog.EMPTY.with(news);
        Collections.shuffle(news, new SplittableRandom(1));
        Catalog piecemeal = Catalog.EMPTY;
        for (int from = 0; from < news.size(); from += 50) {
            piecemeal = piecemeal.with(news.subList(from, Math.min(news.size(), from + 50)));
        }

        assertThat(piecemeal.entries()).isEqualTo(atOnce.entries()).hasSize(15 + 15 + 30);
        assertThat(piecemeal.digest()).isEqualTo(atOnce.digest());
        assertThat(atOnce.live()).hasSize(15);
        assertThat(atOnce.with(news)).isSameAs(atOnce);
    }

    @Test
    void setsOfConsecutiveIdsWithEqualSumsHaveDifferentDigests() {
        Catalog outer = Catalog.EMPTY.with(List.of(definition(1, "sql"), definition(4, "sql")));
        Catalog inner = Catalog.EMPTY.with(List.of(definition(2, "sql"), definition(3, "sql")));

        assertThat(outer.digest()).isNotEqualTo(inner.digest());
    }

    @Test
    void aDefinitionWhoseTimesCouldStopANodeIsNotRead() {
        var neverRests = new Definition(1, "q", "sql", new Series(5_000, 5_000, 0), 0, false, "", 0, false);
        var endless = new Definition(1, "q", "sql", new Series(5_000L << 30, 5_000, 0), 5_000, false, "", 0, false);

        for (Definition definition : List.of(neverRests, endless)) {
            byte[] bytes = Messages.encode(new Message.Definitions(List.of(definition), true));
            assertThatThrownBy(() -> Messages.decode(bytes)).isInstanceOf(CorruptException.class);
        }
    }

    static Definition definition(long id, String sql) {
        return new Definition(id, "q" + id, sql, new Series(5_000, 5_000, 0), 5_000, false, "", 0, false);
    }
}
