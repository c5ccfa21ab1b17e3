package skycube.app.hub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.duckdb.TypedColumn;
import skycube.hub.model.LookupIndex;
import skycube.outer.LookupTable;
import skycube.outer.Lookups;
import skycube.outer.cut.TableCatalog;
import skycube.outer.cut.TableName;
import skycube.wire.Catalog;
import skycube.wire.LookupPiece;
import skycube.wire.QueryDefinition;
import skycube.wire.SignedEntry;

class QuestionLookupsTest {
    private static final TableName PRICES = new TableName("", "prices");

    private Catalog catalog = Catalog.EMPTY;
    private final Lookups lookups = new Lookups(() -> new LookupIndex(catalog));

    @Test
    void aLookupThatMayHaveBeenReplacedMakesNoFinalAnswer() {
        upload(1, "old\n1\n");

        assertThat(new QuestionLookups(lookups, () -> false)
                        .find(PRICES)
                        .orElseThrow()
                        .isFinal())
                .isFalse();
    }

    @Test
    void aQuestionReadsTheUploadThatItsInquiryHasBrought() {
        upload(1, "old\n1\n");
        var question = new QuestionLookups(lookups, () -> {
            upload(2, "new\n2\n");
            return true;
        });

        TableCatalog.Entry found = question.find(PRICES).orElseThrow();

        assertThat(found.columns()).map(TypedColumn::name).containsExactly("new");
        assertThat(found.isFinal()).isTrue();
    }

    private void upload(long id, String csv) {
        var piece = new LookupPiece("prices", id, 0, 1, LookupTable.encode(csv.getBytes(UTF_8)));
        catalog = catalog.with(SignedEntry.unsigned(List.of(QueryDefinition.of(piece, "ann", id))));
    }
}
