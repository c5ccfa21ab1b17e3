package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.lab.sim.RuleTrial.query;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;
import static skycube.lab.sim.TwoHubs.at;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryRequest;
import skycube.lab.sim.RuleTrial.Requests;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.outer.hub.OldCutRenewer;
import skycube.sql.Row;
import skycube.testing.Slow;
import skycube.wire.QueryDefinition;
import skycube.wire.StoredQueryDecomposition;

/** Each test stores a query as an earlier release would have, with the cut of the SQL that it took the text for. */
@Slow
class OldCutsTest {
    private static final String PLANS =
            "SELECT plan, count(*) * %d AS n FROM requests JOIN plans USING (domain) GROUP BY 1";

    private final RuleTrial trial =
            new RuleTrial(_ -> List.of(new Requests("a", 200, 1, 1), new Requests("b)", 200, 1, 2)));
    private final SimulatedSqlClient east = trial.client(EAST);

    @Test
    void aMisreadQueryIsRightFromItsNextWindowWithTheLookupThatItHad() throws InterruptedException {
        east.putLookup("plans", "domain,plan\na,free\n");
        store("q", PLANS.formatted(1), PLANS.formatted(7), ReaderScope.EVERYTHING);
        east.putLookup("plans", "domain,plan\na,pro\n");

        renewAt(42);

        for (int hub : List.of(EAST, WEST)) {
            assertThat(finalAt(hub, "q", 30)).containsExactly("free", 70L);
            assertThat(finalAt(hub, "q", 50)).containsExactly("free", 10L);
        }
        assertThat(trial.hubs().hub(EAST).histories().periods().filter(period -> period.from() < period.until()))
                .hasSize(2);
    }

    @Test
    void aCustomersQueryKeepsItsCondition() throws InterruptedException {
        var customer = new ReaderScope("shop@1", Optional.of("(domain = 'b)')"), List.of(), Quota.UNLIMITED);
        String sql = "SELECT count(DISTINCT domain) * %d AS n, max(domain) FROM requests WHERE status = 200";
        store("q", sql.formatted(1), sql.formatted(7), customer);

        renewAt(42);

        assertThat(finalAt(EAST, "q", 50)).containsExactly(1L, "b)");
    }

    @Test
    void aQueryOverAnswersIsCutAgainToo() throws InterruptedException {
        trial.putAt(16, query("health", TwoHubs.COUNT, 10, 10));
        String sql = "SELECT sum(n) * %d AS n FROM answers.health WHERE window_end = now()";
        store("q", sql.formatted(1), sql.formatted(7), ReaderScope.EVERYTHING);

        renewAt(42);

        assertThat(finalAt(EAST, "q", 60)).containsExactly(30L);
    }

    @Test
    void aQueryThatIsCutAlikeStaysAsItIs() throws InterruptedException {
        String sql = "SELECT count(DISTINCT domain) FROM requests";
        QueryDefinition stored = store("q", sql, sql, ReaderScope.EVERYTHING);

        renewAt(42);

        assertThat(trial.hubs().hub(EAST).definition("q")).hasValue(stored);
    }

    @Test
    void aQueryThatThisReleaseRefusesIsSuspendedWithTheReason() throws InterruptedException {
        String sql = "SELECT count(DISTINCT domain) FROM requests WHERE bytes < 5 * %d * 1024 * 1024";
        QueryDefinition stored = store("q", sql.formatted(1024), sql.formatted(1), ReaderScope.EVERYTHING);
        trial.hubs().runUntil(50);

        assertThat(east.standing().suspensionOf(stored).orElseThrow().reason()).contains("Overflow");
        assertThatThrownBy(() -> east.read("q", at(30), null)).hasMessageContaining("add it again");
    }

    private QueryDefinition store(String name, String sql, String takenFor, ReaderScope owner)
            throws InterruptedException {
        trial.hubs().runUntil(18);
        StoredQueryDecomposition cut =
                east.standing().prepare(takenFor, owner).stored().orElseThrow();
        var old = new StoredQueryDecomposition(
                cut.parts(),
                cut.hasOuterSql(),
                cut.description().replaceFirst(",\"release\":\\d+", ""),
                cut.lookups(),
                cut.sources());
        var request = new QueryRequest(name, sql, 10_000, 10_000, 1_000, false, OptionalLong.empty(), owner.owner())
                .withCut(Optional.of(old));
        east.await(0, (hub, now) -> hub.register(request, now));
        return trial.hubs().hub(EAST).definition(name).orElseThrow();
    }

    /** Both hubs do it at once, and again later. */
    private void renewAt(int second) throws InterruptedException {
        for (int round : List.of(second, second + 20)) {
            trial.hubs().runUntil(round);
            for (int hub : List.of(EAST, WEST)) {
                SimulatedSqlClient client = trial.client(hub);
                var _ = new OldCutRenewer(client, client.standing(), owner -> owner.contains("@"))
                        .renewAll(trial.hubs().hub(hub).definitions());
            }
        }
        trial.hubs().run(25);
    }

    private List<Object> finalAt(int hub, String name, int second) throws InterruptedException {
        Answer answer = trial.client(hub).read(name, at(second), null);
        assertThat(answer.isFinal()).isTrue();
        return answer.rows().page(0, 1).getFirst().values().stream()
                .map(Row.Value::shown)
                .toList();
    }
}
