package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.RuleTrial.query;
import static skycube.lab.sim.TwoHubs.EAST;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.Column;
import skycube.cube.Schema;
import skycube.cube.SchemaGrowth;
import skycube.hub.model.QueryRequest;
import skycube.hub.model.RegistrationResult;
import skycube.outer.ReaderScope;
import skycube.outer.UnansweredException;
import skycube.outer.hub.QueryDependencies;
import skycube.testing.KnownBug;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;

/** A query gets the new version of its lookup. */
@Slow
class LookupRenewalTest {
    private final RuleTrial trial = new RuleTrial(_ -> List.of());
    private final SimulatedSqlClient client = trial.client(EAST);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT plans.plan AS tier, count(*) AS n FROM requests NATURAL JOIN plans GROUP BY ALL",
                "SELECT upper(domain) AS plan, count(*) AS n FROM requests JOIN (SELECT domain FROM plans) USING (domain) WHERE plan <> 'A' GROUP BY ALL",
                "SELECT country, p.plan, count(*) AS n FROM requests NATURAL JOIN plans p GROUP BY ALL"
            })
    void itsNamesDoNotComeToMeanAColumnThatWasAddedSince(String sql) throws InterruptedException {
        addDimension("country");
        client.putLookup("plans", "domain,plan\na,free\nb,pro\n");
        QueryDefinition query = trial.putAt(20, query("usage", sql, 10, 10));
        addDimension("plan");

        assertThat(client.standing()
                        .prepareAgain(query, ReaderScope.EVERYTHING, false)
                        .stored())
                .isEqualTo(query.cut());
        assertThat(client.standing().prepare(sql, ReaderScope.EVERYTHING).stored())
                .isNotEqualTo(query.cut());
    }

    @ParameterizedTest
    @ValueSource(strings = {"1002", "T-17"})
    void aVersionThatRetypesAColumnOfAReaderReplacesNothing(String customer) throws InterruptedException {
        client.putLookup("customers", "domain,customer\na,1001\n");
        QueryDefinition source = trial.putAt(
                20,
                query(
                        "health",
                        "SELECT customer, count(*) AS n FROM requests JOIN customers USING (domain) GROUP BY 1",
                        10,
                        10));
        trial.putAt(25, query("sums", "SELECT customer, sum(n) AS n FROM answers.health GROUP BY 1", 10, 10));
        client.putLookup("customers", "domain,customer\na,1001\nb," + customer + "\n");

        CompletableFuture<RegistrationResult> renewal = new QueryDependencies(client, client.standing())
                .renew(
                        QueryRequest.repeating("health", source)
                                .withCut(client.standing()
                                        .prepareAgain(source, ReaderScope.EVERYTHING, false)
                                        .stored()),
                        source);
        trial.hubs().run(15);

        if (customer.equals("1002")) {
            assertThat(renewal.resultNow()).isInstanceOf(RegistrationResult.Registered.class);
        } else {
            assertThat(renewal.exceptionNow())
                    .isInstanceOf(UnansweredException.class)
                    .hasMessageContaining("customer");
            assertThat(trial.hubs().hub(EAST).definition("health")).hasValue(source);
        }
    }

    @Test
    void aQueryWhoseAliasHasBecomeAColumnCanBePutAgain() throws InterruptedException {
        QueryRequest usage =
                query("usage", "SELECT domain AS customer, count(*) FROM requests GROUP BY customer", 10, 10);
        trial.putAt(20, usage);
        addDimension("customer");

        assertThat(trial.hubs().<RegistrationResult>call(EAST, (hub, now) -> hub.register(usage, now)))
                .isInstanceOf(RegistrationResult.Registered.class);
    }

    @Test
    @KnownBug(
            value = "an old definition's finals are computed from its lookup, which only the catalog keeps",
            failsWith = "the versions in the catalog")
    void anOldVersionLeavesTheCatalogOnceItsWindowsAreFinal() throws InterruptedException {
        String sql =
                "SELECT upper(owner) AS who, count(DISTINCT path) AS n FROM requests JOIN owners USING (domain) GROUP BY 1";
        client.putLookup("owners", "domain,owner\na,ann\n");
        trial.putAt(20, query("usage", sql, 10, 10));
        client.putLookup("owners", "domain,owner\na,bob\n");
        trial.putAt(45, query("usage", sql, 10, 10));
        trial.hubs().run(300);

        assertThat(trial.hubs().hub(EAST).lookups().all())
                .as("the versions in the catalog")
                .hasSize(1);
    }

    private void addDimension(String name) {
        var _ = trial.hubs()
                .call(
                        EAST,
                        (hub, now) -> hub.growSchema(
                                present -> {
                                    var fields = new ArrayList<>(present.fields());
                                    fields.add(new Column.Field(name, Column.Type.TEXT, fields.size(), false));
                                    return SchemaGrowth.grown(
                                            present, new Schema(present.table(), fields, present.levels()), _ -> false);
                                },
                                now));
    }
}
