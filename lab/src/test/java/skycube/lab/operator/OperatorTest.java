package skycube.lab.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestClassOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skycube.testing.UsesProcesses;

/** All that an operator touches, used by real clients on one running cluster, which is too slow to start for each. */
@Timeout(300)
@TestClassOrder(ClassOrderer.OrderAnnotation.class)
@UsesProcesses(nodes = 11)
class OperatorTest {
    private static Stage stage;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        stage = new Stage(folder, false);
    }

    @AfterEach
    void noNodeHasEnded() throws IOException {
        assertThat(stage.cluster.crashes()).isEmpty();
    }

    @AfterAll
    static void stop() throws IOException {
        stage.close();
    }

    static Stage stage() {
        return stage;
    }

    @Nested
    class Commands extends CommandChecks {}

    @Nested
    class Console extends ConsoleChecks {}

    @Nested
    @Order(Order.DEFAULT + 1)
    class ConsoleAnswers extends ConsoleAnswerChecks {}

    @Nested
    @Order(Order.DEFAULT + 2)
    class ConsoleRecords extends ConsoleRecordsChecks {}

    @Nested
    @Order(Order.DEFAULT + 2)
    class ConsoleTimes extends ConsoleTimeChecks {}

    @Nested
    @Order(Order.DEFAULT + 2)
    class ConsoleBoards extends ConsoleBoardChecks {}

    @Nested
    class OpenApi extends OpenApiChecks {}

    @Nested
    class Prometheus extends PrometheusChecks {}

    @Nested
    class Security extends SecurityChecks {}

    @Nested
    @Order(Order.DEFAULT + 1)
    class LongAnswers extends LongAnswerChecks {}

    @Nested
    @Order(Order.DEFAULT + 1)
    class Alerts extends AlertChecks {}

    @Nested
    @Order(Order.DEFAULT + 3)
    class Trouble extends TroubleChecks {}
}
