package skycube.lab.operator;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConsoleScriptsTest {
    @Test
    @Timeout(300)
    void theyPassTheLinterAndTheTypeChecker() throws Exception {
        Programs.succeeds("", Programs.CHECKOUT.resolve("bin/check-console").toString());
    }
}
