package skycube.hub.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.WindowSeries;
import skycube.hub.model.LookupUpload;
import skycube.wire.Catalog;
import skycube.wire.DeletedIds;
import skycube.wire.LookupPiece;
import skycube.wire.QueryDefinition;
import skycube.wire.QueryDefinitionFormat;
import skycube.wire.SignedEntry;
import skycube.wire.StoredQueryDecomposition;

class LookupUploadManagerTest {
    private static final byte[] LARGE = new byte[3 * LookupPiece.MAX_BYTES + 1];

    private final LookupUploadManager keeper = new LookupUploadManager(() -> this.catalog);
    private Catalog catalog = Catalog.EMPTY;
    private long nextId = 1;

    @Test
    void anUploadIsInForceOnlyOnceAllItsPiecesHaveComeThroughTheirCodec() {
        new Random(1).nextBytes(LARGE);
        long old = upload("names", new byte[] {1}, 50);
        List<QueryDefinition> pieces = keeper.draft("names", LARGE, "ann", 100, 10);

        add(pieces.subList(1, pieces.size()));
        assertThat(keeper.index().current("names").orElseThrow().id()).isEqualTo(old);

        add(pieces.subList(0, 1));
        assertThat(keeper.index().current("names").orElseThrow().content()).isEqualTo(LARGE);
    }

    @Test
    void aReplacedUploadIsClearedAwayUnlessAQueryUsesItOrTheOtherHubIsAway() {
        long used = upload("names", new byte[] {1}, 10);
        long replaced = upload("names", LARGE, 20);
        long current = upload("names", new byte[] {3}, 30);
        addQueryOver(used);

        clear(false);
        clear(true);
        assertThat(keeper.index().all()).extracting(LookupUpload::id).containsExactly(used, replaced, current);

        clear(true);
        assertThat(keeper.index().all()).extracting(LookupUpload::id).containsExactly(used, current);
    }

    @Test
    void aQueryThatArrivesAfterItsVersionWasClearedAwayIsOutdated() {
        long cleared = upload("names", new byte[] {1}, 10);
        upload("names", new byte[] {2}, 20);
        clear(true);
        clear(true);

        assertThat(keeper.index().hasOutdated(addQueryOver(cleared))).isTrue();
    }

    @Test
    void aDeletedLookupNeverComesBackWhileItsUploadsAreClearedAway() {
        long used = upload("names", new byte[] {1}, 10);
        upload("names", new byte[0], 20);
        QueryDefinition query = addQueryOver(used);

        for (int round = 0; round < 10; round++) {
            catalog = round == 4 ? catalog.with(SignedEntry.unsigned(List.of(DeletedIds.of(query)))) : catalog;
            clear(true);
            assertThat(keeper.index().current()).isEmpty();
            assertThat(keeper.index().whole(used).isPresent()).isEqualTo(round <= 4);
        }
        assertThat(keeper.index().all()).isEmpty();
    }

    private long upload(String name, byte[] content, long time) {
        List<QueryDefinition> pieces = keeper.draft(name, content, "ann", nextId, time);
        nextId += pieces.size();
        add(pieces);
        return pieces.getFirst().id();
    }

    private QueryDefinition addQueryOver(long upload) {
        var cut = new StoredQueryDecomposition(List.of("SELECT count(*) FROM requests"), true, "{}", List.of(upload));
        var query = new QueryDefinition(
                nextId++,
                "q",
                "",
                new WindowSeries(5_000, 5_000, 0),
                5_000,
                false,
                "ann",
                0,
                0,
                QueryDefinition.NEVER,
                Optional.empty(),
                Optional.of(cut),
                Optional.empty());
        add(List.of(query));
        return query;
    }

    private void add(List<QueryDefinition> entries) {
        for (QueryDefinition entry : entries) {
            var out = new ByteWriter();
            entry.write(out);
            QueryDefinition copy = QueryDefinitionFormat.read(new ByteReader(out.toArray()));
            assertThat(copy).isEqualTo(entry);
            catalog = catalog.with(SignedEntry.unsigned(List.of(copy)));
        }
    }

    private void clear(boolean isInTouch) {
        catalog = catalog.with(SignedEntry.unsigned(
                keeper.takeUnneeded(isInTouch, 100).stream().map(DeletedIds::of).toList()));
    }
}
