package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.WindowSeries;
import skycube.hub.model.QueryNames;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.wire.QueryDefinition;

/** A catalog has names that differ only in capitals. */
class AnswersTableNamesTest {
    private final QueryDefinition operators = query("Billing", "operator");
    private final QueryDefinition customers = query("billing", "shop@1");
    private final List<QueryDefinition> both = List.of(operators, customers);

    @Test
    void allSpellingsOfANameAreFoundAndNoOtherName() {
        var names = new TreeMap<>(Map.of("Bill", 0, "Billing", 0, "bILLing", 0, "billing-2", 0, "billinh", 0));

        assertThat(QueryNames.spellingsOf("billinG", names)).containsExactly("Billing", "bILLing");
    }

    @Test
    void aCustomersQueryNeverStandsInForAnothersInAnOperatorsQuestion() {
        assertThatThrownBy(() -> AnswersTable.meantBy("billing", both, ReaderScope.EVERYTHING))
                .hasMessageContaining("Billing of operator");
    }

    @Test
    void eachOwnerStillReadsItsOwnByItsExactName() {
        var shop = new ReaderScope("shop@1", Optional.of("true"), List.of(), Quota.UNLIMITED);

        assertThat(AnswersTable.meantBy("Billing", both, ReaderScope.EVERYTHING))
                .contains(operators);
        assertThat(AnswersTable.meantBy("billing", both, shop)).contains(customers);
    }

    private static QueryDefinition query(String name, String owner) {
        return new QueryDefinition(
                name.hashCode(),
                name,
                "",
                new WindowSeries(5_000, 5_000, 0),
                5_000,
                false,
                owner,
                0,
                0,
                QueryDefinition.NEVER,
                Optional.empty());
    }
}
